# Priorities, and runs that grow and shrink

Figures are from real agents on one machine of 32 cores, which other work loaded heavily. The lists' tasks sleep.

## The problem

A forecast of 0.6 s waited 101 s behind a study. A run on 6 machines ignored 18 that joined. A run of default size waited beside an idle machine. All
three came of one rule: a run kept its cores, and its machines, until it ended.

## One mechanism

| option | why not |
| --- | --- |
| stop the other run's processes with a signal | its memory stays taken, and a stopped node looks lost |
| change the node count in a living coordinator | a second way to reshard, and a run that must wait still needs the first |
| cancel and resume | it loses the work since the last save, resets the counters and the time limit, and the run has ended for a moment, so `wait` returns |
| **pause, save, stop, and join the queue again in one commit** | chosen |

Giving way, shrinking and growing then differ only in what the queue gives the run next. Nothing about a hold is stored. Each decision counts the
runs that are stopping as room to come, so a new leader simply asks again.

A stopped run used to wait for the machines with its saves. Now its nodes restart there and move, as they do under another node count. We first let them compute meanwhile,
and four older tests showed that the moves then redid work. So they only keep and copy the save until all have arrived.

A user's program gives way, but is never resized. Its data may depend on the node count in ways that the hash of its list doesn't show, and
nobody has asked for that risk.

## Shares

Shares used to follow each run's work, so that a backlog would end together although no run could grow. Now they are equal among modelers, and
growth takes up the slack. Forty modelers submitted 120 lists of 2, 10 or 50 groups to 100 machines, and left the sizes to the cluster. No order could take under 39.6 s.

| | load | all done | median wait of the five largest |
| --- | --- | --- | --- |
| 0.5.0 | 130 to 155 | 57 s | 23 s |
| equal shares, with growth only after four times its cost | 55 to 128 | 63, 66 and 63 s | 6 s |
| growth once doing without has cost as much as the change | 95 to 143 | 65 s | 7 s |
| and a run that is nearly done claims only what it holds | 180 to 290 | 57.5 and 59.5 s | 7 and 11 s |
| 0.5.0, side by side with those two | the same | 60.3 and 58.6 s | 29 and 32 s |

We expected the third row to mend the tail, since an early small growth had blocked a later large one. It gained nothing that we could see: the idle cores
belonged to the shares of runs that were about to end, and would never grow into them.

**Runs an hour did not double, and can't on this load.** With given node counts 0.5.0 already keeps 73% of the cores in tasks on 300 machines, and with
sizes left open 66 to 69%. With given counts on 100 machines, one pair took 67 s on 0.5.0 and 57 s now, but 10 s of that was slower submission. What changes is who waits.

The same 120 lists, with given node counts and 33 of them low, were joined by 20 high ones, one every 1.5 s. The slowest 1% of so few is the slowest one. All
140 ended right in each row. 0.5.0 has no priorities, so its row has the same runs as normal ones.

| median and slowest wait | load | high | normal | low |
| --- | --- | --- | --- | --- |
| the leader's machine falls silent after 8 s, on 0.5.0 | 200 to 215 | 11 and 42 s | 11 and 61 s | 14 and 52 s |
| the same now | the same | 0.8 and 3.1 s | 11 and 43 s | 35 and 58 s |
| now, with no loss | 235 to 450 | 2.9 and 8.1 s | 15 and 68 s | 47 and 100 s |

Beside that last one, 0.5.0 had no leader for a minute, and gave no figures.

## What the property tests found

The model plays 300 random clusters, with runs of every kind and elections at random. Three properties failed at first. We mended most of these causes together.

| property | cause |
| --- | --- |
| sizes come to rest | with shares under one node, two runs stopped each other in turn. A run now stops outright only if its owner keeps at least as much as the other gets |
| the same, on one seed in 3,000 | sizes were rounded up twice, and two runs took a few cores from each other for ever. Growth now takes only from runs that are a quarter over their share |
| no run waits beside idle cores | a run held room that was free already, and waited for nobody to stop |
| a high run waits no longer than a save | it hesitated to take 13 of its 14 cores. High runs, and runs for which others have stopped, don't hesitate |

## Starvation

Raising every run that has waited 30 minutes would turn a busy day's whole backlog into high runs, and the next forecast would wait. So only time in which
*higher* runs keep a run out counts, it is forgiven at the same rate, and one run of each priority is raised at a time. A forecast can still wait up to
10 minutes, but only on a cluster that high runs have filled for half an hour.

## A slow save

A save waits for the tasks that are running. So after 2 s the high run starts beside a run that takes little memory, and after 60 s one that takes much is stopped
with its previous save. At first that clock ran on when nobody waited any more, and a run with tasks of 85 s lost them for a high run that had long ended.

## On real agents

| check | result |
| --- | --- |
| a high run of 8 nodes on 16 full machines, load 60 to 100 | it started after 0.65 s, and the three others ended right |
| 18 machines join a run on 6, load 60 | 61 tasks a second before, and 246 after |
| 10 machines with a flood, three lists and 37 high runs in three trials, while 21 machines or leaders were killed, load 55 to 133 | 78 times a run gave way and 24 times one grew. Every result was right. The high runs waited a median of 0.2 s, and at most 4.3 s |
