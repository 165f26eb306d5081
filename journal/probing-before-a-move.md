# Probing before a move

**The problem.** A run learnt that a machine was cut off by sending a node there, and waiting 6 s for it to hear nobody. That had three known issues. A notice of 25 s could run out on such tries, and saves went with the machines.
A zone that joined behind a firewall stopped all saves. And a machine that lost only large packets stopped early exports, while no node saw a fault.

Three earlier fixes had each changed the order or the pauses of those tries: [pauses that double](bugs/clusters/a-drain-bounced-off-a-cut-off-machine.md), [machines without cores first](bugs/clusters/a-repair-spent-a-notice-on-cut-off-machines.md), and
[stopping earlier](bugs/clusters/a-notice-trusted-a-backup-that-had-no-copy.md). None could help, since six tries take longer than a notice in any order.

## Options

| option | outcome |
| --- | --- |
| Shorter tries | Not built. They still add up, and each costs a restart |
| All agents probe each other all the time | Not built. 600 machines have 360,000 links, and the decisions would lie outside the simulator |
| The leader dials each candidate | Not built. In every case that was seen, all machines reached the leader |
| **The coordinator has all candidates probe up to six of the run's machines, when it needs to know** | Chosen |

A probe sends 16 KiB each way, which is more than a jumbo frame. A larger one would find slow links too, but all candidates would then share the link of a machine that has seconds left to copy its save.

The verdict is relative: a machine is cut off if it reaches fewer targets than another. With "must reach all", one leaving machine that has lost its link would rule out the whole cluster.

## Measured

Real agents in network namespaces, on one machine at a load of 70 to 100. The new build was not optimised. Each figure is from one run, unless two are given.

| case | 0.6.1 | with probes |
| --- | --- | --- |
| A pool of two gets notice. Six of its eight successors are cut off from it. Time until it has left | 19.7 s and 19.7 s, with its unsaved work redone | 3.3 s and 2.9 s, with none redone |
| Two of three get notice, and the third is cut off from them. The same | 10.7 s | 4.8 s |
| A zone of six joins, cut off. Longest time without a save, of 70 s | all of it | 3.5 s |
| One machine loses packets of over 1,400 bytes, in a run with early exports. The same | all of it | 20.3 s and 20.8 s |

A move waits for the probe: a few round trips if all answer, and 2 s if one doesn't. A lost node of a run at work never waits.

## What went wrong on the way

- The first form took a verdict as good for any machine that had arrived during its round. With real agents a zone arrives over a second, so five of six were never probed. A second round now follows, but no third.
- Its targets were all machines with a node. Once a node had been sent across the cut, both sides reached one target each, and the verdict was lifted. The zone still cost 43 s. Targets must now hold the save.
  The stories had missed both, since their machines came at once.
- A move that had waited in vain for copies lost its turn while it waited for the probe, and then waited again, for ever. Two old stories caught that.

## What stays

A probe goes to the agent's port, and can pass where the nodes' ports are blocked. A node that hears nobody therefore still rules its machine out for a while. That is now one rest for all such machines, so each is tried once.

A link can also be open and too slow. If no machine that stays can take the bytes within the notice, no choice of machine helps. Only `--store` does, and the manual says so.
