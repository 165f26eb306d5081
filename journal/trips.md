# What a flood on twelve machines waits for

The problem: workers were busy for a third to two thirds of the time, and long steps for slow cells were about to make tasks much shorter.

Times are `run_seconds` on 12 machines of 8 vCPUs, and every run of one flood and build gave the same maps. Hosts differ by up to 1.6 times,
and a run repeats only within about 15%. One machine lost a large part of its time to its host, and with it *river* took 44 to 54 s.
I replaced it before any figure below.

## The limits

| with the new kernel | *county* | *storm* | *river* |
| --- | --- | --- | --- |
| kernels over 84 workers | 3.3 s | 19 s | 2.2 s |
| the busiest machine's kernels over its 7 | 4.2 s | 23 s | |
| the most rims into a node, at 40 to 170 MB/s | 2.7 to 11 s | 8 to 35 s | |
| the same [packed](packed-rims.md), at *county*'s ratio | 1.2 to 5 s | 4 to 16 s | |
| rounds, each of one wet task and one trip | 392 x 5.5 ms = 2.2 s | | 2,800 x 4 ms = 11 s |
| the best run | 5.7 s | 26.3 s | 16.4 s |

*Storm* is bound by its slowest machine, whose tasks took 5.3 ms against the fastest's 3.2. *County*'s critical path was 3.4 s of kernels
and 2.2 s of trips. *River* is bound by rounds: its water is one pool of about 75 blocks, so all are near a cut.

## Each change

| | as it is | packed rims | and progress held |
| --- | --- | --- | --- |
| *county*, in turn | 10.5, 7.4, 9.0 | 6.6, 7.0, 8.7 | 7.0, 7.8, 7.1 |
| *county*, saving off | 6.9 | 5.7 | 5.7 |
| MB and packets that one machine sent in it | 357; 26,000 | 160; 19,000 | 160; 17,000 |
| *river* on 12 nodes, in turn | 21.4, 19.9 | 19.8, 16.9 | 17.6, 16.4 |
| *river* on 4 nodes, old kernel | 30.6 | 24.4 | 21.7, and later 22.2 |
| *storm* | 27.5 | 26.3 | |

The first column sends every byte, where 0.2.0 left out zeros. In the same minutes 0.2.0 took 11.8 s for *county* and 24.1 s for *river*.

**Held progress.** A node told each neighbour of its progress as it started a task, a millisecond or two before it sent that neighbour rims.
Now progress for another machine waits up to 10 ms for the next write, unless it may free 512 KiB. It won all three pairs on *river*, by 3 to 11%,
which is near the noise, and shows nothing on *county*. It is in the sockets, so to the engine it is only a slow link.

## Already there

- **Edges first.** A task whose output another node reads already runs first, and inner blocks lag or run ahead. Without the class for warm tiles, *river* took 21.8 s beside 21.7 to 22.9.
- **Asking ahead.** Wants go out when the walk passes the reader, up to a batch early, so a rim's transfer is one way.
- **Copies.** Under the new kernel, filling halos took 2% of a short *county*'s samples, filling rims 1%, and all of `memmove` 2%. Zeroing fresh pages took 10%.
  Lines of up to 32 values are now copied without a call. I did not time that by itself.

## Tried, and dropped

| | result |
| --- | --- |
| Reno for BBR | *river* 19.4 s against 21.7, and then 22.9 against 22.2. A plain exchange showed no winner either |
| one idle worker polls, and the others sleep | *river* 21.7 s, beside 21.8 to 22.9 |
| cutting patches afresh when that shortens their rim by a fifth | 120,701 side rims with the new kernel's 7% fewer rounds, against 124,068: no gain. I had guessed that the cuts ran along the river |
| blocks of 96 for *river* | 22.9 s against 22.9, for 17% more kernel time |
| blocks of 192 for *county*; 32 steps a task; 8 workers | 7.6; 7.2; 7.4 s, beside 6.3 to 8.7 |
| saving off for *river* | 18.4 s beside 19.4 |

Not built: blocks that drift, which is still the only design that I see for *river*'s rounds, and needs the ground and the records to drift too.
Reading the survey later: its trips were at most about 1% of each critical path. Fewer machines early: by 6 s, a round's work already fills one.

## One machine

On 8 vCPUs with no option, Missoula keeps 6.3 to 6.6 workers in a kernel, and *river* 6.8. I had no quiet machine of 32.

## Task lists

Fifteen lists ran five times each in turn with 0.2.0, on 8 vCPUs. All answers agreed, and every pair of ranges overlapped.
The worst median was `fanout`'s, 0.178 s against 0.153, whose runs ranged from 0.11 to 0.50.

**A dozen uneven members** (`exchange members=12 dearest=8 work=500000`, and two variants with several steps a cycle) are at their limit on 8 nodes
of one worker. With fixed costs the busiest node is in a kernel for over 95% of the run. With costs that change in each cycle, kernels are 90% of the critical path.
Only another placement would gain, and the list fixes that. StarPU took 1.3 to 2 times as long, but on a loaded machine, which hurts it more.

**Skipping** did lose 6 to 9% in the commit that brought moves: the best of 40 runs in turn went from 16.8 to 17.9 ns a task, and from 19.0 to 20.8. It adds a
test of the tile's home and a store of its owner. Taking out either did not win that back, nor did one pass for tasks with one output. The machine's
load was about 70 on 32 cores, so the cause is not found.
