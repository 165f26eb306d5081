# One node, with two drivers

## The problem

The simulator had 1,010 lines that repeated the real node's sequencing: its orders, its walker's phases and its threads for
saves. [An earlier step](simulator.md#the-copies-of-the-nodes-policy) had shown that such copies drift towards a kinder
world. Some of the node never ran there at all: a save's wait for room, the borrowing of a log of reads, the roll call of a
missing save and its retry loop, the status timer, and the spill file. Moves and resharding would have been written twice.

## The design

`node` is a state machine. `node-io` and `sim` only carry out its actions. Only the chosen options were built, so the others
have reasons and no numbers.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a program that blocks drive a state machine? | Its calls are the same in every phase, and return what to wait for. The thread then asks for its turn: go on, run this, or sleep. The roll call is a phase, and no longer a second backend | `async` calls, blocked on by one driver and polled by the other. They would read as straight code, but put a future around every task |
| Where is the table of links? | In the node, under its one lock, which hands out `Send`, `Dial` and `Close` | Under the sockets' lock, as before. Each driver would again have had to reset the engine at the right moment |
| Time | The node asks for timers, and the driver hands them back | `now` as an argument, which every finished task would have had to fetch |
| Work that blocks | A `DiskJob` or a `Conversation`: a value with the code to run, for any thread | A trait that each driver implements, which is two copies again |
| The order of seals and deletions | The node gives out one at a time | A promise of first in, first out from both drivers |
| Reports | Queued for the control thread | Written under the node's lock, where a paused agent would stop the workers |

A save is now written in steps of 32 KiB or one version, and takes the node's lock once a step. It took two locks for each
version. That was not timed by itself.

## What it cost

The commit before against the switch, in turn on an otherwise idle machine with 32 vCPUs. Eight nodes of one worker (two
for `pair`), saving off, `run_seconds`. Medians of seven runs, with ranges. Both gave the same tiles.

| list | before | after | ratio |
| --- | --- | --- | --- |
| `basin size=65536` | 0.093 (0.080-0.101) | 0.087 (0.083-0.101) | 0.94 |
| `cholesky n=96 size=8192` | 0.113 (0.108-0.119) | 0.109 (0.102-0.117) | 0.96 |
| `zipf` | 0.597 (0.551-0.636) | 0.575 (0.526-0.637) | 0.96 |
| `pair` | 0.283 (0.269-0.347) | 0.277 (0.177-0.345) | 0.98 |
| `skip` | 0.856 (0.751-0.905) | 0.869 (0.784-0.941) | 1.02 |
| `basin`, 2 MiB | 2.17 (2.02-2.92) | 2.44 (2.03-3.26) | 1.12 |
| `cholesky`, 2 MiB | 0.891 (0.732-1.25) | 0.837 (0.799-1.26) | 0.94 |
| `fanout`, 2 MiB | 0.199 (0.161-0.218) | 0.187 (0.166-0.206) | 0.94 |
| `ensemble` | 0.172 (0.127-0.203) | 0.143 (0.129-0.198) | 0.83 |
| `pipeline` | 0.446 (0.412-0.471) | 0.440 (0.399-0.474) | 0.99 |
| `butterfly` | 0.103 (0.101-0.122) | 0.100 (0.094-0.119) | 0.97 |
| `wavefront` | 0.191 (0.168-0.210) | 0.192 (0.170-0.235) | 1.01 |
| `transpose` | 0.345 (0.325-0.360) | 0.341 (0.321-0.362) | 0.99 |
| `ragged work=200` | 1.03 (0.997-1.07) | 1.01 (0.959-1.12) | 0.98 |
| `stencil steps=2000 work=32000` | 0.424 (0.396-0.448) | 0.429 (0.402-0.541) | 1.01 |
| CPU seconds for all of them | 86.6 (82.5-94.8) | 91.2 (81.3-95.7) | 1.05 |

`basin` looked slower, so a second round took a new seed, with 16 runs of the first two and 8 of the rest.

| list | before | after | ratio |
| --- | --- | --- | --- |
| `basin`, 2 MiB | 2.24 (1.55-3.18) | 2.33 (1.47-3.11) | 1.04 |
| `skip` | 0.712 (0.592-0.852) | 0.702 (0.509-0.942) | 0.99 |
| `skip groups=1` | 5.62 (5.19-6.04) | 5.42 (5.14-6.12) | 0.97 |
| `zipf`, saving every 0.1 s | 0.603 (0.556-0.681) | 0.589 (0.568-0.724) | 0.98 |
| `basin`, saving every second | 2.59 (1.80-3.55) | 2.69 (1.84-3.20) | 1.04 |
| CPU seconds for all of them | 119 (107-138) | 118 (95-133) | 0.99 |

Runs of `basin` differ by a factor of two with either build, so these can't show a difference of 5%. A skipped task never
reaches the node, before or after.

A seed has about a tenth more steps, since idle nodes now look at their status as real ones do. Those steps don't count
towards the next fault, which would otherwise fall where nothing is going on.

## What the simulator found

The first 10,000 seeds passed at the first try. The rest came from `--focus disks`, all in the roll call, whose copy had
simply looked up the names in the program.

| what | seeds | fix |
| --- | --- | --- |
| One lender's log of reads was damaged, and the node gave up on its tiles' names without asking the others | 4 of 40,000 | It tries each lender in turn |
| A node that had only written tiles that others declared had none to name | 4 of 10,000, with the copy made truthful | The roll call notes its tasks' outputs |
| The only lender's log was damaged too, so the run stopped with no names, and said so | 1 of 50,000 | None is possible. The check had demanded a name, and now excuses a stop without one only if the node waits for a value that every lender has failed to give |

With the checks below, seeds from 200,000,000 passed: 300,000 plain, and 50,000 with each of the two focuses but for that last
one. After the change to the check, and with resharding, so did 100,000 plain and 20,000 on disks, from 210,000,000.

## Planted faults

An earlier review had planted 18 faults, of which the simulator missed 2, but the list was not kept. So I planted 32 new
ones, each in one line of `node` or of the store's borrowing, and ran up to the tests' 30,000 seeds on each.

I expected that running the real code would be enough. It caught only half. The coordinator restarts a node that is stuck,
and a later commit deletes what an earlier verdict did not, so the run's result is right all the same. Hence the checks on
each node's conduct.

| caught | planted faults |
| --- | --- |
| by the checks of results, hangs and deadlocks: 8 | a save reported before its copies; no report of a save found again; a borrowed segment not checked; messages dropped during a restore; no wake for a call's kernel; computed early; delivered early; idle while the program runs |
| by checks that came with the new driver: 8 | no wait for room on the own disk, or on a backup's; no deletion after a commit; no hang-up or no reset when a peer moves; a roll call that stops a step early, or asks one lender; a call that returns early |
| by the checks of conduct, added after these were missed: 9 | a wait for room without end; abandoned saves kept; the store not told of a new incarnation; no second try of a copy, or of a search; written tiles left out of a roll call; no wait for the other nodes to be ready; no window; borrowed workers kept |
| by a count of a path that must be reached: 3 | no repair of a damaged disk; no second try of a load; the engine not told of a commit |

A load is rarely damaged just after its restore (1 to 5 in 10,000 seeds), so a folder that has rotted once may now rot again there.

The simulator misses four.

| planted fault | why it passes |
| --- | --- |
| The pin of a dropped message is not released | The link and the engine are now reset in one call, so no answer is left to drop |
| Another epoch's commit is passed to the engine | Its number is below those of all this epoch's cuts |
| A message is taken from a connection that the node has closed | Every message is safe to repeat. Only the counts that prove a deadlock go wrong |
| No dial when a peer's address arrives | It needs messages queued for a peer with no address, and no later message, which would dial |

The first two change nothing that the simulator can reach. I put an assertion in each place, that no pin is dropped and that the other epoch's number is below every open cut's, and
it held in 80,000 seeds from 700,000,000: plain, and on the registry, layouts and shifts. That is evidence, and no proof. The last two are real lapses that no result shows, so each has a test of its own in
`crates/node/src/links/tests.rs`, which fails with the fault planted.
