# Taking the machines that make a flood faster

## The problem

A flood got a core for every two blocks, whatever the network. So a town of 4 million cells took five of sixteen idle machines, while a small estuary took four, and 62 s where one machine needs 48. Neither ever changed its mind.

## The model

A run's time is its work over its cores, plus its waits. On one machine there is no trip to wait for. Work over waits is then the most cores that the run could keep busy on any number of machines, which is all that [the rule](../crates/queue/src/scaling.rs) needs.

| option | why not |
| --- | --- |
| try a size, and compare the rates of progress | a flood's phases differ by more than its sizes do, and each trial costs two changes of some seconds |
| cores in proportion to those that are busy | it can't tell whether one machine should spread, since that is always busy |
| shift the shares of idle machines to nothing | it needs no restart, but frees no core |
| **estimate the work and the waits, and then measure both** | chosen |

Time in kernels is the measure of speed, since that doesn't depend on the phase. On several machines the waits are simply the rest of the time. On one they come from the estimated rounds, times half of the round trip that the kernel has seen on the leader's
links, plus 0.5 ms. A run that has been spread remembers its true waits, or it would go back and forth.

Waits do overlap with work in part, so the model overrates the last machines. That is the safe side for speed. It is also why a run gives machines back for no gain of its own only if it can lose half, and the change costs under a twentieth of what is left.

**The estimate is doubted one way.** It counts every cell of a wet block, and a river computes few of them. A short flood that spreads in vain loses 3 s to measure and as much again to change, which is far over 5%. One that starts on one machine is never slower than one machine.
So a flood spreads at once only if that would pay with 2.5 times less work.

On one machine it gets one node with all the cores, since it has no messages to leave one for.

## What was measured

Four stand-in machines of two cores, with no option. These are single runs on a busy host.

| flood | links | what it did | seconds |
| --- | --- | --- | --- |
| a day of `lowland`, scale 4 | 2.8 ms, 770 Mbit/s | took four machines | 12.1, where one takes 23.8 |
| two days of it | 20 ms | stayed on one | 33.0, with 89% of the steps' time in kernels |
| two days of it | 3.8 ms, 11 Mbit/s | took four, and went back to one | 59.7, with 91 core seconds in kernels |

**The last row misses the 5%.** No round trip shows a thin link, and the save that a change needs crosses that link too. The bound holds from the start only if the round trip tells the truth. Otherwise a run loses about three times what a change costs, once.
Growth from one machine, and giving half back, have been seen only in the queue's model.
