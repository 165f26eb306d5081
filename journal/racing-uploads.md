# Holders race to upload a part

**Problem.** One disk at 0.25 MB/s [stopped all uploads](bugs/stores/an-upload-waited-for-one-machine.md), and lost a notice's save. Each part has two holders or more, and only the first was asked.
The leader knows neither a part's size nor a disk's speed, so it has no deadline to set.

The table has the tries for nine parts that are all large, and the time for three parts of 60 s beside a disk that hangs. The chosen row is from a test with a simulated clock, and the others are worked out.

| option | tries | time | verdict |
| --- | --- | --- | --- |
| Ask all holders at once | 18 | 60 s | Doubles the docks' room, and the traffic to the store |
| A second holder after 2 s | 18 | 62 s | The same, for every large run |
| A second holder after twice the others' time | 9 | 180 s | A run of one node has no others, and waits for ever |
| That, and one second try while nobody has finished | 10 | 180 s | Chosen |

Copying to the dock and writing to the store are timed apart, since commits wait only for the first. A copy lags after 2 s at the soonest, like a save that goes round a slow disk.
A write lags after 8 s, since a second one gains nothing if the store itself is the limit. A machine that was overtaken is asked last from then on, so later uploads lose no time.

If a write lags and the run has moved on, no other holder has that save. The upload then begins anew without that machine.

**What a race makes dangerous.**

- A loser goes on writing, since errands can't be called back. So a machine has one try for a part at a time, and an upload that begins anew takes a new generation, with docks of its own.
- A loser with a rotten export would replace the winner's pieces after their check. So a file is checked before it is written too, which reads it once more.

**What failed.** At first a holder counted as failed when the save had merely moved on. Both holders were then shunned, the hanging one came first again, and an upload took 60 s.

**Cost.** A large upload copies one part twice. One part that is far larger than the others may be written twice, which takes up to twice as long if the store is the limit.
