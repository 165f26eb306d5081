# A drain waited in silence, while new runs prolonged the wait

A drain waits while some run could not have its copies without the machine. The leader gave that reason, but the command showed it only when its patience ran out. And the cluster
went on taking such runs. One drain waited 46 s.

| option | verdict |
| --- | --- |
| Drain at once, and let those runs keep the machine | Their results need three machines that take work, so they could never end |
| Keep such runs in the queue while the drain waits | After a `leave`, a confirmed run would start with fewer copies than it was promised |
| **Refuse new such runs while the drain waits** | The runs that are confirmed keep their copies, and they are finite |

The leader keeps the wish in memory only, for 3 s after the command last asked. So a drain that is interrupted leaves nothing to undo, and a new leader hears of it with the next request.
The same check gives the right refusal once the machine is drained, where the user was told to lower `--nodes`.
