# Slow machines, a rack on notice and a loss in one run

## The problem

The large city is to take at most 20% longer if a tenth of its 64 machines are at half speed, a rack gets notice, and a machine is lost at 80%. Each of those had been tried alone, and never all together.
Three goals for [slow machines](slow-among-many.md) were also still missed.

## The limit

The slow machines lack 5% of the cores. A rack of four that goes at 40% takes 4% more, and one of eight 8.5%. The loss costs 2 s of silence and a replay of up to 18 s. That makes 11 to 19% for a run that is bound by its kernels,
before any delay in acting.

## The rehearsal

[bench/strained.py](../bench/strained.py) ran a short `town` on 64 agents in eight racks, on six or eight cores in all. In eleven runs the maps were those of a sequential run. Each had one recovery, and no roll-back or reshard.
The first machine, which led, was on notice in three of them, lost in three, and slow in two. A lost leader's machine was given up after 6 to 8 s, and any other after 2 s.

[afflict.py](../bench/afflict.py) holds a machine at half speed by stopping and waking its processes every 4 ms. **On a machine of one core that is worse than it looks.** The worker takes each turn, and the agent's threads
waited for the core for 300 ms in each second, at a fifth of the speed. Such a machine missed its heartbeats, and was given up as lost in two of three runs even at half speed. With three cores that never happened in six runs.

On a host that ran nothing else, 30 machines of one core in 15 racks solved `town` at scale 49 for 1,600 s, with no option. Three were slow, two got notice, and one was lost. These are seconds from submit to verified maps, with those in kernels.

| round | no fault | the three faults | times as long |
| --- | --- | --- | --- |
| 1, on a disturbed host | 92.0, 1,710 | 110, 1,705 | 1.20 |
| 2 | 72.1, 1,337 | 80.7, 1,297 | 1.12 |
| 3 | 66.9, 1,192 | 78.3, 1,237 | 1.17 |

The missing cores alone make 1.11. No share changed without a fault, and just once for each fault. All maps were the same.

## Half a share, or none?

I expected that a slow machine would hold up each round whatever its share, since its tasks stay long, and that none would be better. Ten stand-in machines of three cores ran `town` at scale 49 for 800 s, on a host that ran nothing else. One was at half speed from the start.

| seconds of computing, and in kernels | first round | second | third |
| --- | --- | --- | --- |
| no fault | 27.2, 581 | 24.9, 541 | 29.1, 636 |
| a share of 44 to 47% | 27.2, 553 | 25.5, 524 | 32.4, 674 |
| no share | 26.3, 492 | 25.5, 487 | 32.1, 624 |

**They are alike,** at 1.02 times as long in the median. The run's work is uneven, so it has slack for either. The host was disturbed in the third round.

I had built a rule that drops such machines the more readily the more the busiest one waits, in place of the step at a load of 0.6. It dropped them needlessly in a scripted run, where a burst elsewhere had lowered all loads. With no gain to show, it was taken out.

## What changed

Each of these has a scripted story. None was timed by itself on real processes.

| the fault | the change |
| --- | --- |
| A spell counted only if it showed in the very last window. But a shift gains nothing unless it relieves all the slow machines, and among ten some one always looks well | A spell goes on through a gap of a quarter of its length |
| A machine with no work got its whole share back as soon as the run was busy, however slow it still was | It runs the fixed loop once a second, which stands in for its kernels |
| A lost node could replay on a slow machine, while all waited | Those come last |
| A machine that had just taken in a node was cut to 40% under an ensemble, since that node still ran what was listed for it | No machine is judged while a parked node works there |
| [On real machines](rehearsing-the-city.md), a few had kernels 1.4 to 1.8 times as slow for minutes, and the loop did not show it | See below |

### Load alone

The loop fits a core's registers, so it misses tenants that take caches or the memory's bandwidth. A loop over much memory would take those from the kernels too, and would need a size for each processor.
But a single flood deals its blocks by their counted costs, so a load that stays high for 20 s is a slow machine or a wrong cost. A smaller share mends both. No other program gets this rule.

One dear block would overload each machine in turn, so each change doubles the wait, and the usual machine must have a load of 0.3. In a story with three of 64 machines 1.6 times slow, the run goes from 1.40 times as long to under 1.03, by one shift.
A storm that stays for 15 s on each machine changes no share.

## The second recovery

A machine that was 20 times slow was given up as lost, answered again, got its node back at the next commit, and was lost or left once more. With turns of 4 ms that happened in three runs of three, which took 1.28 to 1.31 times as long as beside a dead machine.

| option | |
| --- | --- |
| Pass such a machine over for a minute | It costs a healthy one as much as it spares a slow one, and only puts the second recovery off |
| Call it sick if its last statuses were slow | It was silent from the first moment, and a machine that was only frozen looks as slow |
| A checkup by the node, after its move | The move itself took up to 7 s there |
| **Have its agent run the loop, beside another machine's** | Chosen. It takes 0.2 s, and only machines that come back with their old processes need it |

Only a story shows that this mends it. The runs below had one recovery each, but with turns of 10 ms, after which the machine may never have been silent.

## The goals on stand-ins

Five machines of one core ran the flood of [the earlier tables](slow-among-many.md#the-goals-on-stand-ins), with several such clusters side by side on a quiet host. With no fault it took 49.7, 35.5 and 34.3 s, and with a dead machine 61.4, 46.3 and 44.6.
The last three rows ran a minute after the others. All results were right.

| trouble | seconds | the median, against its round's | goal |
| --- | --- | --- | --- |
| half speed | 58.1, 42.3, 41.7 | 1.19 of no fault, and at worst 1.22 | 1.2 |
| 5 times slow | 65.1, 45.9, 47.6 | 1.06 of a dead one | 1.1 |
| 20 times slow | 61.8, 46.7, 50.1 | 1.01 of a dead one, and at worst 1.12 | 1.1 |
| a disk of 2 MB/s | 47.6, 42.1, 43.9, with 10 saves each | 0.91 of a dead one | 1.1 |
| a link of 20 Mbit/s | 48.1, 44.6, 47.0 | 0.96 of a dead one | 1.1 |
| one goes every 10 s, on links of 200 Mbit/s | 86.2, 87.6, 79.8 | 2.33 of no fault, and at worst 2.47 | 2.5 |

Half speed is met by less than the runs differ, and no change here was aimed at it. Of its 7 s, 4.4 are the missing half of a core and the slack in its share.

## A hundred machines

The figure of 1.48 was the rig's. It gave its agents `--silence 30`, and a run's patience is at least the silence. So windows lasted 3 s, and the evidence needed 30 s. I first blamed the noise in the speeds of kernels that sleep,
and a log of the windows showed their length at once. With that rig a quiet host gave 1.49, 1.54 and 1.61.

With the default silence, the ring took 52.1, 52.1 and 52.2 s against 41.9 to 42.3. **That is 1.24 times, and still misses 1.15.** One shift relieved all ten. Today's changes made no difference to it in one pair of runs. The 10 s go as follows:

| | seconds |
| --- | --- |
| the evidence. Kernels that sleep need 5 s of it, and the slow machines set the pace for 7 s | 3.5 |
| the shift comes into force 7 s later. The walks lead by 64 tasks, and their next common stop is up to ten of the ring's steps further | 3.5 |
| the ten get 28% of a share, where 45% is due. A sleeping kernel's speed may be squared, and a node that falls behind counts as busier than it is | 3 |

The first two don't grow with the run. Believing such kernels sooner would take a program's own longer sleeps for a slow machine, which is just how this rig makes its slow machines.

## A slow link

Links are timed ever less often in a run that always waits, and sooner only when its load has just fallen. A timing that found the slow link idle, as in a run that stands still for seconds, used that fall up. The next then came after 20 to 80 s.
That fits the 28 s on real machines, though their log was not kept. A link that is far slower, or gives no figure, now keeps the short pause.

## A false alarm on a starved host

In a test under heavy load, a run of one node left two sound machines. The suspect's loop shared a core with its own worker, while the controls had no work, and with no other kernels to go by, two failures were enough.
Idle controls now count as half as fast, and it takes three in a row.

## A verdict that never came

The test of a very slow machine once waited in vain, on a host with about ten busy threads to each core. It wakes its victim for 5 ms in every 45, and a thread that has slept goes first. So I throttled one busy loop in that way among others, on four cores:

| busy threads to a core | 1 | 2 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- | --- |
| its processor time, as a part of the others' | 0.19 | 0.23 | 0.30 | 0.49 | 0.75 |

From about four on, the victim is not very slow, and no verdict is due. The test passed twice beside two busy loops to each core, and had not ended after 150 s beside seven. It is unchanged, so it needs a host that is not starved.

## Left, taken back, and left again

Floods filled 64 real machines of eight cores, six of which were held at half speed. Two of the six fell further, perhaps for other tenants. Over two runs, each was found sick three times. **This is not fixed.** It costs time, and touches no result.

| found sick | machine | its kernels' speed | well again after | the least that the trials allow |
| --- | --- | --- | --- | --- |
| 12:21:42, in a single flood | 26 | 22% | 25 s | 14 s |
| 12:37:06, in a catalogue | 16 | 24% | 15 s | 14 s |
| 12:37:48 | 26 | 28% | 25 s | 24 s |
| 12:38:59 | 16 | 16% | 25 s | 24 s |
| 12:39:18 | 26 | 15% | not in the next 200 s | 44 s |
| 12:41:06 | 16 | not noted | 46 s | 44 s |

**What the logs show.** The leader remembered both, and doubled the probation at each relapse. But it took them back five times in six, and four times with no time for a failed trial, while they were still held at half speed.

**What the code shows.** A machine is left for its speed under load: kernels below 0.3 of the usual, and a loop beside them below 0.4. It is taken back for its speed when idle, if one thread reaches 0.4. Half speed passes that by design.
In a full cluster it then has the only free cores. A node that must move goes there with the share that it had, and a parked one is sent there with a whole share.

**What a story shows.** Two of 64 machines run at 0.22 with a node, and at 0.5 without. They are left, are well after 14 s, get the parked nodes with whole shares 6 s later, and are left again 2 s after that.
If they run at 0.22 when idle too, each is left once, and stays out. The second round costs the story 1.2 s in 300, but its restarts are free and it redoes no work, so that says little of a real run.

**What is inferred.**

- That the two were faster when idle. No trial's figures are logged. Their tenants may just have paused, or the slower control may have been one of the six, which lowers the bar.
- That they passed a node to each other. The run said that no cores were free at 12:37:06 and 12:39:18, and not at 12:37:48 and 12:38:59, which are just the times when the other machine was well and should have been empty. The story covers only the parked nodes' way back.
- That the catalogue's 15 s with no save, in which it waited for a task on machine 26, came of the same return. The whole cost was not measured.

| option, none of them built | |
| --- | --- |
| A higher bar in the trial | Sound machines differ by up to a half, so a slower kind might never return. Busy or slow controls would still lower it |
| A higher bar only after a relapse | It would have spared at most the last two verdicts of the six |
| A run never goes back to a machine that it has left | A long run on few machines would lose one for good over one burst |
| A returning node begins with a small share | It softens the stay, but the verdict goes by speed |
| The trial's loop runs on all the machine's cores | It measures more nearly what the machine was left for, and would also catch [a quota](sick-machines.md#what-is-left). Try it first, on real machines, with each trial's figures in the log |
