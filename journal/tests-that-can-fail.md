# Tests that could not fail

## Seeds that once failed

A test replayed five seeds that had each found a fault. Any change to the order of events gives a seed another meaning, so it guarded nothing.

The simulator could have been given scripted faults. Its schedule would still come from dice, and these races are a few events wide. The coordinator's
scripted nodes can stop at any poll, so each failure became a story in `crates/coordinator/tests/stories/races.rs`. Each fix was then taken out in turn:

| seed | taken out | what fails |
| --- | --- | --- |
| 70,070,943 | moving only one disk of a save at a time | its story |
| the same | filing and sharing a failed restore's finds | the store's two tests of `two_damaged_folders` |
| 123,876,878 | the last search, for a run with no folder left behind | its story |
| 900,418,807 | killing a replaced node ahead of the queue | its story, at the second attempt |
| 1,008,900,670 | waiting for every process before the last probe | its story |
| 1,004,900,210 | dropping the marks with a stale record | its story |

Before these stories, no other test of the coordinator failed for any of them. My first story for 900,418,807 passed without the fix: it had the machine
return after one poll, which was too early. It now tries after every poll.

The last story found that the fix had been partial. It covered the sign that the seed met, a probe number ahead of the record's. An unknown incarnation or
manifest set the record aside by another route, and kept the marks. All routes now drop them.

## Speeds, losses and room in the simulator

Kernels reported no time, links no loss, programs no progress and machines no room. So the coordinator never changed a share by itself, spread a lost
machine's work or emptied a lossy machine there.

Giving it the figures was not enough, since it wants seconds of evidence and a run with far to go. Long runs cost about 40 ms each, where others cost 1 to 2.
So one plain seed in 64 is long, and all with `--focus speeds`.

| long runs, for each 1,000 seeds with that focus | slow machine's share cut | shares equal again | work spread | lossy machine emptied |
| --- | --- | --- | --- | --- |
| the usual programs, longer, with up to 22 faults | 22 | 4 | 35 | 544 |
| more tiles, wider windows, mostly one worker, up to 11 faults | 51 | 6 | 27 | 378 |

Three early seeds seemed to hang. The one that I traced was the model's fault: processes that only served a folder counted as sharing the machine's one core.
They no longer do, and long runs have ten times the simulated time. The limit on steps is the same for all.

From seed 2,000,000,000 none failed: 60,000 with the focus on speeds, 300,000 plain, and 60,000 for each other focus.
The simulator checks that these shifts keep results and saves right. It does not check that they were wise.

## Tests that passed without their tools

Two tests of namespaces returned at once. Two rounds of random faults quietly left out the network's faults, and CI had no `nft`, so its storms never lost a packet.
All now show as skipped, which CI refuses.

Running the skipped tests showed that nine tests of full disks hung, and so did four in the fault suite. Agents had begun to refuse a shared folder, and a tmpfs is mounted open to all.

## What 0.2.0 stored

Fixtures covered 0.1.0 alone. With 0.2.0's, `verify` panicked on a flood: it fed that solver's recorded reads to today's, whose layout differs. `--recompute`
called the result wrong. The code had named one release as having another solver. The rule is now that any other release has.

A run of `tasks` or `flood` ships the whole command, 36 MB, so the cluster's fixture runs a script in its place. The real case was tried once by hand: 0.2.0's
executable, in a running, a queued and a cancelled run, completed all three under today's agents.

## The check's time

The workspace was compiled with five sets of features, the Python package was installed twice, and four stages ran in turn. Now one build serves all tests, the package and
the lints compile beside it in folders of their own, and then the three suites run at once. Compiling and testing don't overlap, so that no compiler competes with a time-out.
The package still takes a build of its own, since Cargo chooses features by the packages that are asked for.

On a busy machine, the Python stage took 179 s with four workers, beside the fault suite. The whole check was not timed.

## A test that fails now and then

The test of slow disks failed in 2 of 10 runs, all on a busy machine and beside other tests: an agent took its disk for hung. In five runs that passed, samples of the
agent's probe showed two waits that it does not count as progress. One is the device's flush, which took up to 10 samples in a run, 2 s apart, and once 19. The limit is 20 s.
The other is the probe's `write`, behind the file system's journal. It proved to be [the `write`](slow-disks.md#a-write-waits-too).

## What the first whole check of 0.3.0 found

| failure | cause | now |
| --- | --- | --- |
| 219 MiB went to backups, where 218 were allowed | The test allowed two versions of a tile for each save. A save holds all that a late reader still needs, and the run's peak memory was 19 MiB, with a tile of 1 | The tile has one version, and the bound is 202 MiB |
| A file was left after every run's removal | Each agent keeps a copy of its own executable, on purpose | The search passes over a file with exactly those bytes |
| The run ended before the fault in the final collection, in 4 of 9 tries | Second copies had moved to the next machine with nodes, so pausing the idle machines held nothing | The test asks for three copies, and the third ones are held. A part with one copy is left to the tests of `copies.rs` |
| The disk filled | Each test machine holds executables of 140 MB, and pytest kept every folder: 23 GB for a run | Only a failed test's folder stays |
