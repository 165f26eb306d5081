# Slow machines

One slow machine of 12 took a flood from 31 s to 55 s, because a stencil goes at the pace of its slowest patch.
[Resharding](resharding.md) can change the shares. The question here is when, and to what.

## What to measure

| signal | sees | but |
| --- | --- | --- |
| time in kernels | every cause of slowness | also the program's own imbalance. A river that is wet on three machines looks like three slow machines, and a smaller patch only moves the hot spot |
| the kernel's run-queue delay | other processes | misses a slower processor, and a process that is stopped and continued |
| a fixed loop, timed by the clock | the processor | a loop of microseconds is seldom interrupted, so it misses contention or is very noisy |
| **processor time over clock time in kernels, times the loop's best rate** | both | misses vector width and cache size |

These were weighed on paper. The last is the machine's *speed*. It decides whether a machine is slow, and the time in kernels decides by how much,
up to the square of the speed. With equal machines the speeds agree, so no imbalance of the program's can set off a reshard.

A lossy link is the opposite case: its machine is as idle as the rest. A share of zero would not do either, since saves and reads would still pass through it.
So TCP's count of resent segments names the machine, and its nodes move off it.

## On 12 machines of 8 vCPUs

A storm of 75 million cells and 22,000 steps, as 12 nodes of 7 workers. Sixteen spinning processes made one machine three times slower: until
the shares changed, the run did 5,000 tasks a second, against 15,300. Single runs, the last two with the same bytes.

| | shares | seconds of computing |
| --- | --- | --- |
| first rule | 43% on the slow one; 91, 93, 108, 115 and **142%** on others | 152.4 |
| fast machines not believed while idle; no save that isn't worth its wait | 35% on the slow one | 132.8 |
| no machine slowed; no reshard happened | | 119.3 |

**The wrong guess** was that speeds measured during the imbalance would hold after it. While all waited for the slow machine, the others
ran at a third of their load. One of them then looked 42% faster than the rest, probably because its vCPUs' siblings were idle. With that share
it had 6.8 of 7 workers busy while the slow machine had 3.4, and was the new bottleneck. The errors are not alike: too little work on one machine costs a
twelfth of the error, and too much costs all of it. So a slow machine gets 85% of its due, and a fast one half of its surplus, and only if it was measured under load.

In the first run the decision came at about 6 s, its save committed at 13 s, and computing went on at 18 s from 2 s worth of work. All that runs
during a save is lost at the restart. So the rule now compares the unsaved work with a save's duration, and may go back to the last save or the start.
The two changes were not measured apart.

## Machines that nobody slowed

The storm of 10,000 steps, in turn, on 12 machines whose hosts grew busier by the minute:

| | seconds of computing |
| --- | --- |
| by default | 59.8, 64.9, 70.1 |
| `--balance never` | 61.7, 69.4, 72.2 |

The second and third default runs changed their shares, to between 63 and 106%, and were no slower for it. But they did so in their first
seconds, when no save had been timed and the rule took a reshard to cost 2 s. It now counts the work that it would throw away.

## A lossy link

| packets that one machine lost | what happened |
| --- | --- |
| 5% | The workers stayed busy, and nothing moved |
| 20% | Its node was moved about 5 s later. After 7 s more a healthy machine was emptied too |

The second was a false alarm. During the replay all other workers were idle, which was the rule's sign of harm, and some connection had resent
a few segments. Now nothing is blamed from a restart until the next commit, or for 30 s. That fix was tested on scripted nodes only.
The two moved nodes then shared machines with others. That halved the run's pace, to 7,200 tasks a second, until the shares
changed 27 s later and it rose to 10,900.

Then two list runs with saves off and no fault each had a healthy machine emptied, and started again: `basin` took 67 s for 29, and `cholesky` 58 for 35.
I had assumed that a healthy link resends under a thousandth, and that idle workers show harm. A full link passed my 1%, lists idle by nature, and one
lossy connection was "nearly all" of them. The rule now needs 8%, two peers, and saves. On the same 12 machines, four runs of those lists moved nothing, two
of them with no save before their end. With 20% loss, the right machine was emptied after 11 s and no other. That storm took 98 s of computing, against 55 to 65 with no loss.
