# Checking the promises from outside

The simulator covers the protocol, but not Raft, agents, sockets, threads or the client. This check was written without
having written any of the product, and drives only the command. [checker/README.md](../checker/README.md) has the list.

## Choices

| question | chosen | why, and what else there was |
| --- | --- | --- |
| language | Python | The Rust tests have a good list oracle and a stand-in cluster. But a checker that links no product code can't share its mistakes, and its clients need only Python on another machine. The price is a second oracle of about 50 lines |
| assert as it goes, or record and judge | record, then judge | The same rules then serve the fault tests, random rounds and other clusters, and a record can be doctored to test the judge: 19 doctorings, each caught by its rule |
| partitions | a namespace for each machine, and `blackhole` rules in a hub | Packets vanish one way or both with no reset, and nodes use TLS, as they do off loopback. A user-space proxy would have missed the nodes' own ports |
| "saved work is never redone" | kernels append to a file | `status` gives `tasks_done` as the greater of itself and `tasks_saved`, so that pair can't show a fault |
| a fault during the final collection | pause two machines that run no nodes but are to hold second copies | My first way made every `drafts` folder a file. That stopped the agent from taking the part at all, so the test passed through restarts of the node, in a race with the restart limit |
| power loss | ext4 on a loop device, shut down unflushed | A kill keeps the page cache. The test also writes a file without syncing, and asserts that it is gone |

## What it found

| found by | broken promise | cause and fix |
| --- | --- | --- |
| a full disk, under load | no single machine is needed | Every new run that was given a share of the full machine failed. A node that could not be started counted as a program that exits by itself: three tries, all in place. The agent now reports it as broken, so it moves. The run that was already going had moved as documented, so without the second modeler's load the test would have passed |
| round, seed 3 | a stall names the missing tiles | A flood stalled with `tiles  are missing`. The node that learns the names stopped walking at the first `flow.read`. Reading on, I saw that a river's flood declares nearly all its tiles after that. The node now borrows the log of reads from other nodes' saves |
| round, seed 4 | the same | A run that had just started showed for a moment as `stalled: no machine is left`, before it had heard of its machines. It no longer does |

The flood of seed 3 was a small one with rain, which declares its blocks first, so its lost node probably owned no tile
at all. Such a node's save still holds its place in the list, and the run stalls without it. The message now says so,
and the judge accepts an empty list of tiles with that message alone. That is the one rule that I made weaker. It would
be better if such a node rejoined without its save. [The second check](#the-second-check) found this exception unsound.
Such a node [now does rejoin](coordinator.md#a-node-without-tasks-needs-no-save), and the exception is gone.

No check ever saw a wrong value, a lost or doubled run, or a fall in `tasks_saved`.

## Rounds

All on one 32-core machine whose load average was 40 to 150, with release builds.

| seeds | code | machines and faults | runs | faults | recoveries | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 3, 4, for 150 s | after the first fix | 5 | 365 | 99 | 204 | the two above |
| 11, 12, 13, for 180 s | after all three | 6; `--power`, `--faketime`, one destroyed | 608 | 111 | 237 | none |
| 21, 22: a flood of 2,000 by 3,000 cells on 6 nodes | the same | the same | 2 | 104 | 74 | none: the sequential bytes |

The fault tests took 186 s when confined to two cores.

## A silent machine

`python -m checker.silence`: ten nodes on five machines run a ring of sleeping tasks, saving every 2 s, and one machine
is cut off at 60%. Five runs of each. The target is 13 s: 12 s and half the save interval.

| cut off | median run | adds | at worst |
| --- | --- | --- | --- |
| nothing | 36.0 s | | |
| a machine | 41.8 s | 5.8 s | 6.3 s |
| the registry's leader | 40.8 s | 4.9 s | 5.2 s |

The tasks sleep, so this says nothing of how fast a run goes with a machine's cores gone.

## The second check

A second reader, who had written neither the product nor the checker, listed the promises again before reading the table.
That added thirteen rows. One is the first rule of all, that a task runs on the owner of what it writes, which no test asserted
directly. The trace's test now does.

**The weakened rule was circular.** The error said "nodes that own no tile" whenever its list of names was empty, and the
judge accepted an empty list with those words. So the fault of seed 3 would have passed if it had come back, and the words
were false for a node whose walk was cut short. They now depend on the number of the node's tasks in the save. Any other
empty list gets a message that the judge refuses.

**The registry could stay leaderless for good after full disks.** `test_all_disks_are_full_for_a_while` hung once: three of
five voters' logs had happened to need a new page. An agent opens its member again after a failed write, but old links
stayed with the stopped member, which answered "not yet" for ever, and the leader kept reusing them. The Raft tests' host
closed such links itself, which hid it. A member now closes its links when it stops.

| test for that | before the fix | after |
| --- | --- | --- |
| inside the Raft crate, in three forms | passed after 4 to 86 s, probably when a call happened to dial afresh. Dropped | 1 s |
| real agents, with three followers' disks filled | no leader in 30 s, in 6 tries of 6. Kept | a leader within 2 s, in 6 of 6 |

The whole check was then repeated on commit `1ae4876`, "Test the registry's return from full disks on real agents", on one
machine. Rounds used release builds, 6 stand-in machines, `--power` and `--faketime`. In each, one machine was destroyed and
all lost power at once.

| check | seeds | runs | faults | recoveries | result |
| --- | --- | --- | --- | --- | --- |
| `./check faults` | | | | | 35 tests pass |
| rounds of 180 s at `67f376d`, which has the same product code | 41, 42, 43 | 1,583 | 118 | 468 | no promise broken |
| rounds of 180 s | 51, 52 | 860 | 86 | 270 | no promise broken |
| a flood of 1,500 by 2,000 cells and 59,684 tasks, on 6 nodes | 61, 62 | 2 | 26 | 20 | the sequential bytes |
| the simulator | 70,000,000 to 70,999,999 | 1,000,000 | | | **one fails**. 982,253 complete, and 17,746 stop with every copy destroyed |

**Seed 70,070,943 failed.** Within nine seconds, faults damage all three copies of one node's save: its
backup loses the manifest, its folder loses one tile, and a folder that it had left on another machine loses a different
tile. The run tries each folder in turn, and stops naming a tile. No value is wrong, and the promises allow a stop when
an owner and its backup both fail. But the two folders together hold the whole save, so the simulator demands completion.
It was fixed after this check: see [the simulator's journal](simulator.md#joining-damaged-folders).

## The third check

A third reader listed the promises afresh, and then asked of each rule what it could not see.

| gap in the checker | how it showed | what was added |
| --- | --- | --- |
| Each fault was healed before the next, and none lasted | reading the nemesis | `--storm`, and one machine left impaired for a whole load |
| Nothing drained, left or moved under faults, and `ledgerline run` had no record | the same | errands in the storm; `launches` |
| The Rust and Python jobs ended before their first save | a new count, of recoveries from a save, was 0 for both | programs that last several saves |
| Lists were too small for their memory bound to make them spill | their sizes. My first spilling list was too small as well, which an assertion caught | 60 tiles of 250 KiB, with room for seven |
| Nothing judged where copies are, a program's output or report fields, exit codes, or leftovers | the list | four rules, and more in the comparison of results |
| A failed run with no exit code passed as an expected failure | reading the judge | a doctoring |

Eight faults came of it. No check saw a wrong value, or a lost or doubled run. Others fixed all eight.

| found by | fault |
| --- | --- |
| reading the placement, then the new rule in the first storm | **A lost node of a small run restarted on its backup's machine**, if that had most room. Saves went on committing with both copies there, and that machine's loss ended the run |
| `launches` | A stall named no tile, because the node gave up borrowing the log of reads after two paused peers |
| one agent's port shut for good | **Runs stayed at 100% for ever, with no error**: nobody could get the results from that agent, which still reached the leader |
| one disk frozen | **The whole cluster wedged.** The agent's heartbeats went on, so it was never lost, and new runs were placed there |
| a folder emptied under its agent | A run failed, blaming its input, and new ones stayed `starting` |
| resuming with each option changed | `--copies 3` was ignored on a state made with two |
| a storm | `logs` lost a repeated line when node 0's former machine dialled again |
| simulator seed 900,418,807 | After a lost record, the search joined a replaced node's part to a live one's, and a saved task was redone |

The three hangs had one thing in common: a machine that was alive and useless. Every earlier fault either killed a machine
or ended within seconds, so waiting was always right.

Three alarms were the checker's own. Python's `time.sleep` fails under libfaketime. A record was judged with a newer list
generator than had made it. And with four machines a wave can leave two at work, when three copies must share them. The
rule about copies now excuses the third copy, and never the second, while the cluster's own count is under three.

| check, before the last fixes | seeds | runs | faults | recoveries |
| --- | --- | --- | --- | --- |
| storms of 150 to 240 s on 4 to 6 machines, with `--power` and `--faketime` | s101 to s104 | 946 | 266 | 411 |
| `launches --power` | l101, l102 | 143 | 143 | 109 |
| six separate machines: four modelers | r201 | 139 | 21 | 33 |
| the same: a flood of 278,790 tasks, with a machine destroyed | r202 | 1 | 16 | 9 |

Everything was then repeated on the frozen code, `250b4bd`, which is where the simulator's seed failed. It was repeated once more
on `6f34ce4`, "Kill a replaced node ahead of any queued broadcast", which has the last two fixes. Local rounds had 6 stand-in
machines, `--power` and `--faketime`. No record broke a promise.

| code | check | seeds | runs | faults | recoveries |
| --- | --- | --- | --- | --- | --- |
| `250b4bd` | a storm and a plain round, of 180 s each | p301, p302 | 582 | 107 | 176 |
| | `launches --power` | p303 | 82 | 51 | 35 |
| | separate machines: four modelers, the flood, and three rings | r301, r302 | 154 | 35 | 55 |
| | the simulator: **one fails** | 900,000,000 to 900,999,999 | 1,000,000 | | |
| `6f34ce4` | a storm of 180 s | p401 | 193 | 64 | 58 |
| | separate machines: four modelers, and the flood | r401, r402 | 109 | 39 | 50 |
| | the simulator: 983,319 complete, and 16,681 stop with every copy destroyed | 901,000,000 to 901,999,999 | 1,000,000 | | |

The 44 fault tests passed on both. A minute of each fuzz target on `250b4bd` found nothing: 9.7 million frames, 1.7 million
manifests, 143,000 lists, 170,000 compiled lists and 56,000 parts.

The first two checks had no separate machines: five requests for them were refused. [The figures of 0.2.0](release-figures.md#fault-tests-on-separate-machines)
have what the third saw there. The rings there are those of `250b4bd`.

## A check of the defaults

A language model that had written none of the code made this check, from the user docs and with default options. It is not a
human review. It ran 48 Python scripts, about 110 input files and 20 floods of its own making.

### Found and fixed

| case | before | after | right |
| --- | --- | --- | --- |
| a pool 0.6 m deep, 60 to 160 m before a reach's outlet | 14.3 m deep | 1.05 m | about 1.06 m |
| the reach's last 200 m rise by 0.25 m | 14.4 m | 1.21 m | 1.06 m and its backwater |
| its last 300 m are flat, with 2 cm of noise | 3.03 m | 1.26 m | the same |
| a sill of 0.44 m, which cancels the fitted slope | 3.0 m, with the first try below | 1.24 m | the same |
| a day's discharges by the quarter hour, headed `time,flow` | 675 m³ | refused | 36,000 m³ |
| three hourly rates of rain in a run of ten hours | 1,000 m³ | refused | 300 m³ |
| `# Datum: MLLW` or `Chart Datum` above a tide; `second-feet` above a flow; `Hm0 (m)` as a level | read as they stood | refused | |
| an `init` function that stores a masked array | -9999 in the tile | refused | |
| a grid's `boundary` that differs between nodes | completed | refused | |
| a kernel fills a list through a helper, and the script counts it through another | 4 on four nodes, and 16 alone, where the audit ran each task twice | refused | 8 |

The outlet took two tries. Any bed that rose towards an edge was a wall, and real rivers have pools.

1. I left the outline's lowest valley open, with the flat bed's law. That mended the rises. It missed the pool, whose floor,
   seen from the side edge, passed for the lowest. Sills of 0.3, 0.4 and 0.44 m gave 1.4, 2.0 and 3.0 m, as their fit went to 0.
2. Now the lowest place counts with its edge cell, and a fit that is under three standard errors gives way to the terrain's
   overall slope. On a slope of 0.0002 with 5 and 10 cm of noise, a reach of 1.72 m went from 1.62 and 1.53 m to 1.82 and 1.88 m.
   The published floods and the other known answers did not change.

The price is that floods with only rain now read the outline too, in one task. I did not time that.

### What held

- A task list, a flood, a Python script with reads, `init` and moves, and a C program were each stopped by SIGHUP on 6 nodes and
  by SIGKILL on 3, and finished on 11. The list matched an independent oracle, and the others the sequential run's bytes.
- On a standing cluster, Missoula lost a machine, was cancelled, lost another and resumed on 3 nodes in place of 5, with the
  same maps. `verify` then noticed one changed byte.
- Four refused and two failed commands left the earlier results whole. Daemons died with their nodes. 900 reads and 900 nested
  arguments of 1 MiB took 54 MiB.
- Sixteen projections were each accepted or refused as their scale deserved.

### Tests that their authors had changed

| test | verdict |
| --- | --- |
| the judge skips `provenance` and the checksum of `tiles.jsonl` | As strict: both fields are new, and that file is still compared line by line |
| it allows `complete` to become `lost` | Sound: a new rule, with a doctored record, refuses `lost` once the faults have ended |
| a fetch with every copy damaged; the registry on full disks | As strict. The first also checks the message, and the second removes the reserve to reach its fault |
| the simulator's stop may name no tile | Weaker, and so is the promise: only when the values needed to learn the names are lost too. The old check passed because its stand-in knew every name |
| its faults skip idle steps | No weaker: more faults land in work |
| its search for a seed that fails without a rule | Up to 30,000 seeds in place of 3,000. Each rule must still fail |
| the saves' tests, now on a whole node | One step had gone: rot between a restore and the load. It is back, and passes |
| the registry's recovery rules | As strict: each old kind of case that waited still waits |
| the slow disk | Smaller than first written, since a save of over 120 s is abandoned once. That costs time and no saved work |
| series, known answers, refusals, another node count | As strict. No tolerance widened, and a refusal must now leave no report |

### Left as it is

- A kernel that reads an outer variable which differs between nodes, such as an unseeded random field, or which another kernel
  has set, completed with a wrong result. [The plain forms are now refused](kernels-at-the-call.md#outer-variables-that-differ-between-nodes).
- A file with no sign of its units, whose rows are 60 or more apart, is read as seconds, as release 0.1.0 promised.
- Undeclared nodata of 0 around a terrain is land at 0 m. It can't be told from a flat bed between walls. A level of -88.8 passed,
  and is now a missing value.
- Ground under `initial_level_m` is a wall at the outlet too, so a reach that started wet in that way filled to 14.5 m. With no
  other way out it is now refused, and the `[[boundary]]` in the message gives 1.063 m, the normal depth. Opening the outlet
  unasked would drain a lake, which looks the same.
- Nodata that joins the border is an edge, so water leaves by a building that is cut out there.
- A stopped run's lost copy was not made again, so two losses before `resume` could cost its saves. [It now is](resuming.md#repairing-a-stopped-runs-save).
- A save that took over 120 s was abandoned even if it was getting on. Now that takes 120 s with no bytes sent to a backup and no
  acknowledgement. Writes to a node's own disk still don't count as progress, so the next save still gets twice as long.

## A check of shifts, early exports and packed rims

A new harness listed the promises from the brief and the manual, and gave no option of saving or recovery. It ran two task lists, a flood, an
ensemble, and programs in Rust, Python, C and Fortran. All but the lists exported early. Each result was compared with an independent oracle
or with `--sequential`, and so was each file that was fetched from a run under way. The faults were kills, pauses, slowness, wiped and old disks, a
second loss in a recovery, kills during moves and drains, partitions, resets, full disks, and resumes on other node counts.

Its first agents shared loopback, where nothing is packed, so they tested no packed rim. Each now has a network namespace.

| | complete runs, all right | faults | early files compared | simulator seeds |
| --- | --- | --- | --- | --- |
| before the fix below | 117 | 338 | 10,807 | 150,000 |
| after it | 65 | 177 | 6,935 | 750,000 |

Real processes broke no promise. A storm of the checker missed some printed lines while the host's own disk was full, and the log said so. A second
storm passed. Eight fuzz targets ran for a minute each, twice, with no failure. `series` managed only 4,000 to 7,000 inputs a time.

The simulator found three faults, each of which needs a lost or old record:

| seed | fault | state |
| --- | --- | --- |
| `shifts` 8100081113 | A new leader whose record was from before the run began dropped its one release, so a held walk waited for ever | Fixed, with a story |
| `shifts` 8200638430 | After a third loss of the record and a crash during the search, a run with 18 tasks saved went on from 0 | Fixed. A held node had cut on a peer's word before it heard of the last shift, and the search wanted all parts to name one layout. It now takes the longest |
| `layouts` 8200352301 | The record was found stale during the final collection, and the complete run counted 4 of its 5 tasks as done | Fixed, with a story. It was more than the count: the report would have had 0 tasks and 0 tiles, which no result fits. The collection now keeps the list's end |

Second copies now go to the next machine with nodes, so pausing idle machines no longer held a part at one copy. A second test of the
final collection shuts an owner's port, and asserts that no other disk has the part before it is wiped.

A seed means something else after any change to the order of events, so replay the last two at that commit.

## The check of 0.4.0

A model that wrote none of the code ran Rust, Python, C and Fortran programs, task lists, floods and ensembles under faults, with no save or recovery option. It then wrote the first two fixes below. The counts are from its records.

| commit | complete runs on one machine, all right | faults | simulator seeds |
| --- | --- | --- | --- |
| ac95b6c | 78 | 200 | 1,000,000 |
| 896e598 | 26 | 72 | 240,000 |

On six separate machines the checker recorded 180 complete runs of Rust, Python, lists and floods through 42 recoveries, with no promise broken.
Beside it, all kinds of job ran through 23 faults: destroyed and replaced machines, power losses, partitions, a lost leader, full disks and wrong clocks.
40 runs on ac95b6c and 26 on 896e598 completed, all right. An earlier round, on 8e3b5cc, had 74 runs and 22 faults. In neither round did the wiping of several disks
at once stop a live run, so there only a stall that ends, and lost results, were seen.

[The table of promises](../checker/README.md) has no row for these: a count of 0 in `cluster status` means that a machine may be lost; healthy runs compute with most voters
down; a removed run's variables are erased; and two releases refuse each other.

| fault | state |
| --- | --- |
| After full disks, a run avoided all machines but one for ten minutes, and its saves counted with both copies there | It tries another machine after 10 s. Until then `short_of_copies` does not show the risk |
| On a busy cluster a flood started on one node, with no backup | Fixed: it waits for a second machine |
| A resumed run of six whole machines could never start once one was replaced by a machine with 3 KB less memory | Open. `ps` says so, and `resume` with fewer nodes gives the right maps. A node's memory should be settled again unless it was given |
| `disks` 9300833665: after rot in every copy of a node's save, twice, and three lost records, the run stops and names the tile | Open. No value is wrong. A search had adopted a save of 22 tasks that never committed, and both its copies of a tile then rotted. That node's part of the committed save, of 15 tasks, was still whole, and the run did not go back to it |

In the run of 600 nodes, one machine was emptied because its link seemed to lose packets. No loss had been set, and the link was not examined. [A likely cause](bugs/clusters/healthy-machine-emptied.md) was found later.
