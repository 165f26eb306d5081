# A round between machines

## The problem

On sixteen machines of 8 cores a round of `town` at scale 16 took 12.5 ms, of which its kernels need 3 and a trip 1. [The totals](where-the-time-goes.md#what-stands-in-the-way) could not say where the rest went.
Three questions needed real machines, since stand-in ones have no tunnel and no other tenants:

1. What does a round consist of?
2. Which of these shorten it: smaller blocks, workers that stay awake, a pump that spins, no bands, no packing, another congestion control?
3. What does the whole town take then, and which blocks suit a machine that has as many cells as in the city at scale 400?

Unless it says otherwise, a figure is from the town cut down to 4 to 12 minutes at the height of its storm, before its waves were slowed, on 16 nodes of 7 workers. All runs of one flood gave the same map.
**These machines were very noisy.** One setting took from 7 to 13 s within three minutes, so only large or repeated differences count.

## What a round consists of

[bench/rounds.py](../bench/rounds.py) prints the first four rows from a trace. The critical path is from walking that trace backwards, always to the last event before a task.

| ms | 64 blocks, in a build with checks | 256 blocks, in that build | 256 blocks, optimized, with no bands |
| --- | --- | --- | --- |
| a round | 27 | 18 | 16 |
| the median task on the quietest machine, and on the noisiest | 2.2, 15.2 | 1.0, 2.8 | 0.9, 2.1 |
| a rim's median trip into each of those | 1.5, 6.3 | 1.2, 7.7 | 1.3, 6.5 |
| the quickest fiftieth of all trips | 1.0 | 0.7 | 0.8 |
| tasks on the critical path, and the mean time of one there | 81%, 18.8 | 60%, 3.8 | 52%, 3.5 |
| rims' trips on it, likewise | 15%, 6.7 | 33%, 5.6 | 40%, 5.7 |
| gaps before a task, which are its wake-up and the queue | 3% | 4% | 3% |
| the survey, tallies and glances | under 1% | 4% | 6% |

**I had expected packing and the tunnels' work, and was wrong.** Packing, unpacking and hashing take about 4 s for a GB of rims, both ends together, and a tunnel took 6% of one core. A rim gets from its task to a quiet machine in 1.3 ms,
which is hardly more than an empty packet needs. The counted costs give a block's time within 7%, so the dealer is not at fault either.

**The critical path stays on the noisy machines.** About half of all machines lose their cores to other tenants, for 1 to 20 ms at a time. In each round the path picks the worst of such a machine's tasks and trips, which take three times the median.
Two things of ours made that worse:

- With 4 blocks on 7 workers, every task is shared in lockstep. A band whose worker loses its core stops the others, so a task there took seven times as long as on a quiet machine.
- Rounds outlasted a worker's 10 ms of patience, so it slept in each. A sleeping core has to be got back from the host. Threads that spun lost up to 11% of their time, and threads that slept each other millisecond up to 27%.
  In a flood, the worst machines lost 30 to 47%, and helpers joined a task up to 6 ms late.

## The options

| seconds | without | with |
| --- | --- | --- |
| **blocks of 128 in place of 256** | 30.6, 21.5, 22.7 | 21.9, 14.1, 19.4 |
| **and workers that poll for 200 ms** | 14.1, 7.1, 13.0, 12.9 | 12.0, 7.5, 10.9, 9.7 |
| and no bands for a task under a worker's share | 12.0, 7.5, 10.9, 9.7 | 10.6, 7.3, 9.4, 9.9 |
| a pump that spins | 12.0, 9.4, 9.9 | 10.4, 9.4, 9.7 |
| 8 workers | 12.0, 9.4, 9.9 | 10.0, 10.9, 9.5 |
| a thread of idle priority that keeps the spare core awake | 12.0 | 10.2 |
| spinning without the `pause` instruction, which a host may trap | 12.0 | 12.7 |
| no packing | 12.0, 12.9 | 11.4, 18.1 |
| Cubic in place of BBR | 12.0 | 14.7 |
| blocks of 104 in place of 128 | 9.4, 9.7 | 10.4, 12.6 |
| 4 workers | 12.9 | 18.4 |

The first pair in the first row is from the build with checks, and the last run with blocks of 128 wrote a trace. The bold rows are built, and the third came with [a fixed grain](cost-of-an-update.md). Workers [stay awake](../crates/node-io/src/wakefulness.rs) for 100 ms, and only while tiles come from other machines.

**Sending rims ahead gained nothing.** A task that did nothing read each block's rims before a short batch's survey was read, which takes two of its five trips off the path. With nearly all batches short, on four stand-in machines,
a storm took 5.4, 5.2 and 5.9 s without, and 5.4, 5.5 and 6.1 with. It had 64% more tasks. It was not kept.

## Blocks by the machines

Blocks of 128 cost one machine 27% more processor time than those of 364 by 184. So no one size serves, and the size is [a recorded choice](../crates/flood/src/cutting.rs): three blocks for each worker, and none under 128.
On four quiet stand-in machines of two cores, 1.1, 2 and 4.5 blocks a worker took 8.6 to 9.9, 6.8 to 11.5 and 7.5 to 9.5 s, on a busy host. Three is a compromise between that and the real machines.

This is the whole of `town` at scale 8, on eight stand-in machines of four cores, with a round trip of 2.8 ms. It has the first two changes, and no slowed waves.

| | before (b91e9c47) | after |
| --- | --- | --- |
| seconds from submit to fetched | 120, 109, 99 | 97, 84, 84 |
| seconds in kernels | 1,765, 1,700, 1,564 | 2,014, 1,752, 1,803 |
| their share of all cores' time | 46 to 50% | 65 to 67% |
| the host's processor seconds | 3,221, 3,106, 2,948 | 2,865, 2,574, 2,571 |
| GB on the wire | 10.7 | 12.3 |

The choice is made once. A run that starts on one machine and grows keeps its large blocks. One that starts on many and shrinks to one keeps its small ones, and is then up to 27% slower than if it had begun there.
A run with `keep_state` keeps the large ones, since a state lists its blocks.

## After a shift of shares

A shift deals a slow machine's blocks out to all the others, and the dealer left them there while the loads were even. Each such block ties its node to the slow machine. In a count for 64 nodes, of which seven fell to 40%,
the pairs of nodes that exchange rims rose from 148 to 237. `Grid::tidy` brings them back to 146, and 301 of 1,764 blocks then differ from their first nodes, in place of 108. Its gain in time was not measured by itself.

## The result

This is the whole of `town` at scale 16 on sixteen real machines, with no option but `block` in the second column. The build has all of the above but the fixed grain, and slowed waves, which leave 49,742 steps of 133,700.
The machines lost 0 to 13% of their time to other tenants, and one 41% during the first run. c6fac59d took 158 s on the client's machine, once, which was also submitting these runs. `verify` takes 0.2 s.

| seconds from submit to fetched | chosen blocks of 128 | blocks of 256 |
| --- | --- | --- |
| three runs, and two between them | 51 with a trace, 38.7, 34.4 | 55.0, 50.1 |
| times as fast as c6fac59d on one, where the goal is 6.5 | 3.1, 4.1, 4.6 | 2.9, 3.2 |

Three last runs, with 16 nodes asked for, ran for 34.7 s with no saves, 33.9 s with 8 workers, and 29.5 s as usual. So saves cost less than the noise.

**The city at scale 400 was not run.** It gets blocks of 280 on 64 machines. The town at scale 100 has as many cells on each of sixteen. Its first 3,307 steps, with the start, took 11.8, 15.0 and 14.3 s in blocks of 360,
which have the cells of the city's old ones. They took 12.6 and 12.1 s in blocks of 256, and 14.0 and 12.4 in blocks of 216. That shows no more than that the choice does no harm.

## What stands in the way

**A round still takes 9 to 11 ms, and its kernels about 3.** In the traced run, rims' trips were 62% of the critical path, at 5.9 ms each, where the median one took 2.8 and the quickest 0.8. Tasks were 33%, and the survey's own trips 2%.
A rim that is asked for late, behind a survey, counts among the rims' trips, so the survey's true share is greater. That run had 612 surveys in about 3,300 rounds, where long batches alone would have 390.

1. **A noisy machine should have no blocks at all.** One that had been cut from 16 blocks to 2, or to 7, still had more of the critical path than any other. A smaller share shortens neither its tasks nor its trips.
   A share never falls to nothing, so that the machine's speed stays known, and only a very slow machine is left. The trips in a trace show which machine it is, but the coordinator does not hear of them.
2. **Each round has a trip on its path.** Only a deep halo would change that, and [it needs the kernel](placing-by-cost.md#what-bounds-a-round) to carry a neighbour's cells through two cycles. Workers on these machines are mostly idle, so its extra work would be affordable. It was not built.
3. **Halos within a machine** cost blocks of 128 about two fifths on top of their own cells, by count. That bounds quiet machines, whose cores are in kernels for two thirds of the time.

Rims that are computed first, packing outside the sockets' lock, and small messages that pass large ones were not built either. The inner blocks now do the first one's job. By the table above, the others could gain a few tenths of a millisecond of a trip.
