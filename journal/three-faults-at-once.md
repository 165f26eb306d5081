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
| [On real machines](rehearsing-the-city.md), a few had kernels 1.4 to 1.8 times as slow for minutes, and the loop did not show it | See below |

### Load alone

The loop fits a core's registers, so it misses tenants that take caches or the memory's bandwidth. A loop over much memory would take those from the kernels too, and would need a size for each processor.
But a single flood deals its blocks by their counted costs, so a load that stays high for 20 s is a slow machine or a wrong cost. A smaller share mends both. No other program gets this rule.

One dear block would overload each machine in turn, so each change doubles the wait, and the usual machine must have a load of 0.3. In a story with three of 64 machines 1.6 times slow, the run goes from 1.40 times as long to under 1.03, by one shift.
A storm that stays for 15 s on each machine changes no share.

## The second recovery

A machine that was 20 times slow was given up as lost, answered again, got its node back at the next commit, and was lost or left once more. That happened in three runs of three, which took 1.28 to 1.31 times as long as beside a dead machine.

| option | |
| --- | --- |
| Pass such a machine over for a minute | It costs a healthy one as much as it spares a slow one, and only puts the second recovery off |
| Call it sick if its last statuses were slow | It was silent from the first moment, and a machine that was only frozen looks as slow |
| A checkup by the node, after its move | The move itself took up to 7 s there |
| **Have its agent run the loop, beside another machine's** | Chosen. It takes 0.2 s, and only machines that come back with their old processes need it |

## A hundred machines

The figure of 1.48 was the rig's. It gave its agents `--silence 30`, and a run's patience is at least the silence. So windows lasted 3 s, and the evidence needed 30 s. I first blamed the noise in the speeds of kernels that sleep,
and a log of the windows showed their length at once. With that rig a quiet host gave 1.49, 1.54 and 1.61.

With the default silence, on a busy host, the ring took 53.0 s against 42.3, once. The shift came after 7 s, and was in force 7 s later.

## A slow link

Links are timed ever less often in a run that always waits, and sooner only when its load has just fallen. A timing that found the slow link idle, as in a run that stands still for seconds, used that fall up. The next then came after 20 to 80 s.
That fits the 28 s on real machines, though their log was not kept. A link that is far slower, or gives no figure, now keeps the short pause.

## A false alarm on a starved host

In a test under heavy load, a run of one node left two sound machines. The suspect's loop shared a core with its own worker, while the controls had no work, and with no other kernels to go by, two failures were enough.
Idle controls now count as half as fast, and it takes three in a row.
