# The last check of 0.7.0

Its author wrote none of the product. [checker/README.md](../checker/README.md) lists the promises with their tests, and
[promise-check](promise-check.md) has the earlier checks. The question here was whether this release's features keep those promises
together, under load, while machines fail and are upgraded.

No record had a wrong byte, a lost or doubled run, or a fall in `tasks_saved`.

## The load

Six agents of three cores ran on one machine, each in its own network namespace and on its own ext4, which was shut down unflushed at
a power cut. Six users submitted with tokens, and with random priorities, sizes, copies, stores and bounds on memory. They died while
submitting, repeated that, cancelled, resumed on other node counts, went on from stores, and fetched before the end.

| job | what it has |
| --- | --- |
| a flood | 330,000 cells, with snapshots |
| an ensemble | nine members, one of them five times as long |
| a catalogue | 280 events, with three return periods |
| options | a base, two edits and a breach, with maps of the change and levels at houses |
| a sewer; a coast | 14 pipes under a town; wind, with a level that varies along the shore |
| a tiny flood with `--gpu` | three machines offer the emulator |
| a forecast through `ll.Cluster` | three warm starts, the last with changed depths. The service is killed, and started again with its tokens |
| two scripts, two task lists | ordinary and pure kernels that branch on reads and export early; a ring and a random graph |

## The faults

One or two came at a time, 2 to 6 s apart:

- a node or a machine is killed or paused, a machine or the leader loses power, or a disk is emptied, frozen or filled;
- the network is cut one way, both ways or between two pairs, loses a fifth of its packets, is reset, or has a link of 2 Mbit/s;
- a machine runs a seventh of the time, is drained, or gets notice, or all get notice;
- all lose power. In one variant a voter stays off, and from seed 304 on another comes back from an image that lacks a confirmed submission;
- all disks are put back from images under an anchor. The cluster must refuse a user who remembers nothing. Then the true disks return;
- the machines are upgraded in turn, between the other faults, to the build of `checker/next-release.sh`. That has another gravity, so a run that mixed
  the two would show. Users take either command once the first machine has the new one.

## What the judge held

| promise | rule |
| --- | --- |
| the bits of one machine | Each file equals that of `run --sequential` by the same release, also before the end and when it is fetched again. That leaves out the report, and a flood's `tiles.jsonl` and `reads.bin`. Task lists are worked out apart from the product |
| a run keeps its build | A flood or a task list is computed by the release that submitted it, and the cluster ends on the new protocol |
| nothing confirmed is lost | Every later list has the run, one token is one run, `tasks_saved` never falls, a complete run stays so, and a removed one stays away |
| stores, notices and logs | A cancelled run's save is stored and is gone on from, an agent on notice exits with 0, and each printed line is there once |
| a quota | A user over it is refused, whatever fails, and keeps their results |
| afterwards | No run has failed or hangs, all copies are there, and no file or process outlives `rm` |

Seven doctorings of a record, such as another map, a missing run and a dropped line, were each caught.

## The records

The machine had 32 cores and a load average of 30 to 170. Each seed had 150 to 300 s of faults.

| seeds | code | upgrades | runs | faults | recoveries | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 101, 102, 104 | about 66240759 | 3 | 163 | 69 | 115 | none, but see below |
| 201, 303, 304 | with four of five voters and quotas, as they landed in 3aa9bff9 | | 232 | 86 | 153 | likewise |
| 405 | 3146819d | 1 | 90 | 33 | 66 | none |
| 507, 508 | 0ef477aa | | 229 | 46 | 66 | none |
| 609 | 842db89a | 1 | 80 | 21 | 48 | none |

Each machine's step of an upgrade counts as a fault. The judge objected to three records, and each time the set-up was at fault:

- In 101, `ll.Cluster` found another unreleased build of 0.7.0 on the `PATH`, from before the protocol had a number, and none of the next release. Three runs failed with
  "the program's report makes no sense". That stopped once each package had its own command beside it.
- In 201 the Python package was older than its command, and the cluster refused it. So that seed has no forecasts.
- In 101 and 102 the slow link was never mended in one direction. So copies took over 30 s after five steps of the upgrade. The cluster named that machine for its link, and its runs were right.

One sentence of the manual was untrue. Four of five voters went on about 19 s after they started, and not 10 s, when packets to the fifth vanished. The manual now says 10 to 20 s.

## From 0.6.1

Five agents of c6fac59d were upgraded by [the manual's steps](../docs/deploying.md#from-06-or-earlier), to 0ef477aa.

| what the cluster had | afterwards |
| --- | --- |
| results of a flood, an ensemble and a task list | The same bytes are fetched, but for the report. The list verifies, and the floods verify in part, since the solver is another |
| a flood's and a list's results in stores | The same command and `cluster salvage` give the same bytes |
| a cancelled, a running and a queued task list | They go on from their saves, and pass `verify --recompute` |
| a cancelled flood with a save, and a queued one | Both are refused, and say to submit them again. The save stays |
| kept states of a flood and an ensemble | They are continued on the cluster, and pass `verify --recompute` |
| tokens, a revoked user and `allow-high` | They hold |
| a machine that was missed, and the old command | The machine is listed with its old release, and the command is refused |
| an old agent on an upgraded folder | It stays out, says why, and harms nothing |

c6fac59d's first flood, first program and tutorial run as written, and the tutorial gives its figures. So do its examples in Rust, C, Fortran and Python, but for `runoff.py`.
That stops at `cell.index` with the changelog's step in its message, and runs after that step. The agents above were started with `--found`, as its first cluster has them.

## Not checked

- Separate machines, a real card, S3, and the systemd unit. The load was too uneven to hold any promise of speed, such as how soon a sick machine is left.
  Machines were named for each of the four causes, but the judge doesn't say whether rightly.
- The default sharing of disks, `keep-results` and the stop for memory, under faults. Only their own tests hold them.
- Scripts and compiled programs that were queued under 0.6.1, and a machine that goes back during an upgrade.
- Whether the sequential maps are right. The solver's known answers are tested apart from this.
- No member was large, and the judge doesn't know whether any was spread over machines.
- The recorder and judge of this check were scripts for one use, so `./check` doesn't repeat it.
