# The simulator, and what it found

## Its shape

The protocol's bugs are in orders of events that real runs meet once in a million. So seeds had to be cheap, and to run
the code that ships. The walk, the engine, the store's logic and the coordinator have no I/O, and the simulator drives them
from one queue of timed events. A seed takes about 900 steps and 1 ms.

- **Timed events, not a random choice among enabled steps.** The coordinator has time-outs, and a queue jumps over idle
  time for free. Delays have a long tail (1 in 16 is up to 12 times the usual range) to get the odd orders.
- **Faults are counted in steps, not seconds,** and half wait for a moment such as a commit. A seed uses 1 to 5 kinds,
  so that rare kinds meet each other.
- **The list is computed once,** by the sequential reference, and branches on the values that it reads. Nodes follow that
  list, and a node that reads another value fails the seed. That equals walking the branches again, and costs less.
- **A stop needs an excuse.** "The disks no longer hold the save" is not one, since a wrong deletion would give it too.
  Faults must also have hit every disk of that node's save.

## Bugs found

| where | what | seeds | fix |
| --- | --- | --- | --- |
| engine | A send from the spill file borrowed room that was reserved for incoming versions. When one arrived meanwhile, memory went over its bound (264 of 208 bytes) | 4 of 10,000 | The node withdraws its wants, and sends once each is answered. Waiting without withdrawing would deadlock: what is on its way may depend on the send |
| coordinator | Draining moved a lone node away from its only copy, the stall moved it back, and so on for ever | 1 of 10,000 | A voluntary move never takes two copies of a save, or the only one |
| coordinator | A node lost after its part was collected left a complete run with too few tasks done | 8 of 10,000 | A complete run reports the list's count |
| deadlock test | Plain sums of messages sent and received can be equal while a link is broken at one end only | 14 of 3,000 | Each direction of each link has its own weight. Since then any verdict fails a seed, and none has |
| coordinator | A new leader waited for "ready" from nodes that had been started without the wait | 3 of 50,000 | Inherited nodes count as ready |
| coordinator | With an old record, an incarnation was given out twice, and results or acknowledgements came from the wrong process | about 10 of 200,000, then 1 of 300,000, then 1 of 1,000,000 | Three more signs of an old record: the incarnation on another machine, a probe number ahead of the record's (now sent with each spawn), and a process that this leader did not spawn |
| coordinator | The choice of a save from the disks looked only in the folders where nodes then ran. It went back to an older save, or stopped, with the newest one intact | about 5 of 300,000 | It visits every folder first, and takes holders from where the manifests are found |
| coordinator | `tasks_saved` counted a save that was found on the disks but never committed, and then fell | 2 of 300,000 | Such a save counts only if no commit is known |
| coordinator | An old record gave a save number out twice, and the disks then offered a save made of both rounds' manifests | 1 of 3,000,000 | A failed save's number also shows up an old record, and a save with two different manifests for one node is never chosen |
| coordinator | With the record lost, `tasks_saved` counted an abandoned save that was half deleted, and fell when it could not be restored | 1 of 2,000,000 | It counts the newest save that is on all of its disks |

It found no wrong value, and no bug in the store. Its first run failed 624 of 3,000 seeds, nearly all through a mistake of
its own: it gave the walk a new batch each time, and a batch remembers how far the walk has got.

One check was changed, not the system: a lost registry whose machine with the only folder was still off started from zero,
and the check on `tasks_saved` called that a fall. Nothing could have known of that save. The check used to excuse any
run with a harmed registry and a second fault of any kind; it now excuses only a damaged disk or an absent machine.

Two more changes were to the checks, after the second million seeds:

- Seed 1,298,156 stopped, naming tiles, after both copies of the last committed save were destroyed and the registry was
  given a record of an older one, long deleted. The stop is right. The check looked for its excuse only in the record's
  save, and now also looks at the last one that really committed.
- The counts of complete and stopped runs fell 0.2% short of the seeds. A fault could depose the leader in the very step
  that ended the run, and then the final checks were silently skipped. No fault comes after the end now.

## The long runs

Four long runs in a row, of 1, 1, 3 and 2 million seeds, each had exactly one failure; all four are above. After the last fix
(the commit "Count a save found on the disks only if it has all its copies"), seeds 10,000,000 to 10,999,999 passed:
983,011 runs completed and 16,989 stopped with every copy destroyed, in 895 million steps and 20 minutes of CPU. All four late
failures needed a lost or old registry record, and at that rate there are probably more of the kind.

## Joining damaged folders

In seed 70,070,943 a backup lost its manifest, and two folders of the owner each lost a different tile. A restore that
failed threw away what it had found, so trying the folders in turn never added up.

| option | verdict |
| --- | --- |
| start a second, read-only process of the node in its old folder | dropped on paper: agents, fencing and the record all assume one process for each node |
| **a failed restore files its finds, and copies them to the holders** | built. One new request. Disks could already hold a manifest with places missing, so no file format changed |

The finds travel with whichever disk stays put. So the coordinator now moves only one disk of each missing save at a time.

The seed passed at once, but for a wrong reason: the new messages shifted its last fault, and it became an excused stop.
With the sharing held back by hand until after that fault, the original history completes. A single seed is a poor
regression test, hence `--focus disks`, which damages every copy of one node's tiles while nodes move. Of 100,000 such
seeds, 26 failed without the sharing and 1 with it. In that one a second flip undid the first, like a read error that
passes. The offer had made the backup check its bytes, and it then refused for good to serve the ones that failed. It now
serves them as a last resort, and the receiver checks them.

Three more came from `--focus` runs on the stall's search, each about one in 100,000 to a million:

| what | fix |
| --- | --- |
| A folder counted as tried while its node was cut off, and a run with a lost record went back to an older save | A save is given up only after a search in which every holder answered |
| An old disk that held the lost tile was put back, in a folder not in use, after the last retry | One more search after the time-out. The check excuses a stop if the save was destroyed when that search began, since a copy can always return too late |
| The check found a tile that the product could not | The check's fault. It judged the disks after a power loss, which brought back a deleted manifest. It now takes them as they are |

[Old records](old-records.md) has the larger change that the focus on the registry led to.

## The copies of the node's policy

The simulator had its own code for links, for writing a save, and for loading one. When that moved into `Link`, `Writing`
and `Engine::resume`, the copies turned out to have drifted, always towards a kinder world. A simulated zombie exited on
hearing of its successor, and was refused at the handshake for saves. A real one does neither, and only the store stops its
writes. Deletions ran on the writer's thread, and the real ones had moved to the syncer's. No seed failed for any of it afterwards.

I considered a transport trait, so that one piece of code would also close sockets and drop queues. The simulator's
transport is the whole world, borrowed for each call, and the real one is on the hot path. So `Link` returns verdicts, and
each driver has a few lines that carry them out. Still written twice: which conversations end when a peer moves, and the loop that
retries a missing save. Both are mostly threads on one side and events on the other. Later [the whole node](one-node.md) became one
state machine, and the copies went.

## The later long runs

Each row is of fresh seeds, run after the change named. A run with a focus had a million unless it says otherwise.

| after | from seed | plain | `--focus registry` | `--focus disks` |
| --- | --- | --- | --- | --- |
| "Keep a small run on as many machines as it has copies", before its rebase | 101,000,000 | 0 of 2,000,000 | 1: the cut-off folder | |
| "Search every folder once more before a stall fails the run" | 110,000,000 | 0 of 3,000,000 | 0 | 1: the check's fault |
| "Judge a stop by the disks as they are" | 120,000,000 | 1 of 4,000,000 | 0 | 0 |
| "End every stall with a search" | 126,000,000 | 0 of 3,000,000 | 0 of 200,000 | 0 of 200,000 |

The last failure, seed 123,876,878, had a backup's old disk put back 5 s before the time-out. I had limited the last
search to runs with folders left behind, since a node keeps asking its backups by itself. The simulated node asks only every 8 s
by then, and the real one every 250 ms, but either can be too early. Now every stall ends with a search.
Seeds from 100,000,000 to 129,999,999 have been used in part, and none from 900,000,000.

## Each rule switched off

| rule | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | fencing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seeds of 3,000 that fail | 1,582 | 1,165 | 174 | 93 | 959 | 476 | 4 | 1,392 | 50 | 282 | 81 | 106 | 24 |

Rule 7 at first failed none. I had expected lost versions, but the commit test (rule 11) catches the bad save and
abandons it. So with rule 11 in force, rule 7 is what lets saves commit, and not what makes them safe. The check that now
catches it is that no save is abandoned without a fault.

Four guards of the coordinator have no switch. Taking each out by hand, over 30,000 seeds:

| taken out | failures | as |
| --- | --- | --- |
| the probe between a restart and the next save | 2 | a commit whose second copy went to a replaced backup |
| abandoning the round when a node restarts or is told its backups | 52 | a commit that is not whole on a disk |
| holding actions until the record is durable | 167 | a save number used twice |
| moving nodes back to folders that they left | 281 | a stop although a copy survived |

The first is too rare for the tests' 10,000 seeds to be sure of. A change there needs a longer run.

## What 1.45 million fresh seeds found after resharding

The fixed seeds all passed. Of 1.1 million plain seeds and 350,000 with a focus, five failed, and none with a wrong result.

| seeds | what happened | the change |
| --- | --- | --- |
| three, with the focus on layouts | A run that had shrunk before its first save keeps its surplus processes. One restarted after the last task, missed the probe for final counters, and the run never collected. | The probe waits until every process runs. |
| one, with the focus on the registry | An old record had the epoch of the running nodes but equal shares. Their marks were kept, and those of the next epoch then differed, so a good program was blamed. | A stale record drops the marks. |
| one plain | A node kept an abandoned save. I suspected the order of deletions. It was the simulator: a second halt of one disk revived it, so a deletion failed and the process lived on. | A second halt can only come sooner. |

## A count that passed by luck

"Shares made equal again" had to be reached 10 times in 3,000 seeds with the focus on speeds. It fell from exactly 10 to 7 when understudies
were added. We suspected that shifts now waited for saves. But a new kind of fault had only changed what each seed does: in 30,000 seeds the
count was 112 before (9d663c30) and 126 after (5df66fff).

The table treats the count as a Poisson variable, at one seed in 250.

| test | fails by chance | notices a halved rate |
| --- | --- | --- |
| 10 in 3,000 seeds | 25% | 92% |
| 32 in 12,000 seeds, which we chose | 0.7% | 94% |

It takes four times as long. A focus with only slow machines would have saved little, since it reached the path 17 times in 3,000 seeds.

## Not covered

An old record can still give out an incarnation twice if no reachable node has seen anything newer than the record.
Both processes hold only true values, so the risk is to a save's second copy and not to a result.
