# The baseline

The baseline is commit `19c1bec5a6b0f359e6279de396cbc2540c6ce775`: the first at which the main job ran on a
cluster, met its known answers, and survived a lost owner. All later timings are against it.

It is not a naive version. Replay, relays, several steps in a task and the vector kernel were designed in from the
start, because adding them later would have meant rewriting the engine and the solver. So gains over it are smaller
than gains over a first draft would have been.

## Its times

An otherwise idle virtual machine with 32 AMD EPYC vCPUs. `run_seconds`, three runs each, one worker a node.

| case | seconds |
| --- | --- |
| Missoula, 16 nodes, saving on | 4.50, 2.90, 2.83 |
| Missoula, 16 nodes, saving off | 2.84, 2.86, 2.78 |
| `basin size=65536`, 8 nodes, saving off like all below | 0.092, 0.108, 0.080 |
| `cholesky n=96 size=8192 p=2 q=4`, 8 nodes | 0.108, 0.110, 0.099 |
| `zipf`, 8 nodes | 0.567, 0.610, 0.494 |
| `pair`, 2 nodes | 0.321, 0.307, 0.297 |
| `skip tasks=1000000`, 8 nodes | 0.337, 0.340, 0.278 |
| `stencil width=8`, 8 nodes | 0.073, 0.070, 0.092 |
| `basin`, 8 nodes | 3.76, 3.55, 2.17 |
| `cholesky n=32 p=2 q=4`, 8 nodes | 0.81, 1.21, 1.10 |
| `fanout`, 8 nodes | 0.195, 0.198, 0.249 |

The first Missoula run also paid for a cold machine.

## What was checked at it

On a heavily loaded machine, so these times mean little:

- Missoula took 5,809 steps, and 16.7 s sequentially. On 16 nodes, with one killed and its disk deleted at 10,944 of
  13,620 tasks, it gave the same bytes in all four rasters, the picture and the ledger, and redid 3 tasks by the
  counters that the lost node had last reported.
- `pair tiles=2000 rounds=3 size=2097152 work=300000` with a 64 MiB receive buffer: the receiver's peak resident
  memory was 58 MiB.

## The main job against it

Missoula on 16 nodes, `run` and then `verify`, in turn on an idle Zen 3 machine, in seconds. Each pair of commits ran five
times after one warm-up.

| options | `19c1bec` | `1ae4876` |
| --- | --- | --- |
| default | 4.58, 4.81, 4.67, 4.73, 4.65 | 3.17, 3.19, 3.30, 3.26, 3.24 |
| `--workers 1` | 3.26, 3.09, 3.03, 3.03, 3.04 | 2.72, 2.66, 2.81, 2.63, 2.67 |
| default, at `2b4adda`, four of them just after a heavy benchmark | 4.59, 4.99, 4.88, 4.61, 5.14 | 3.91, 4.07, 3.30, 4.54, 3.52 |

The default, two workers a node, is 20% slower than one there. The guess was that the idle worker's polling took half of
the busy one's physical core. Letting a worker poll only when it is the only one awake (`state.awake_workers == 1` in
`Node::idle`) gave 3.15 to 3.20 against 3.16 to 3.31, so that was at most a small part, and it was not kept. On a Zen 4
machine there is no gap at all: 1.54 to 1.69 against 1.46 to 1.68. The default always ran second in its pair, so the order
is not ruled out either. The cause was found later, in the order in which sleeping workers were woken (see `node-threads.md`).

After that fix and the finer cut, seven rounds in turn on Zen 3. The host was busy in some, most of all in those of over 3 s
with default options.

| options | `19c1bec` | `dd88747` |
| --- | --- | --- |
| default | 4.62, 4.78, 5.23, 5.05, 4.71, 5.45, 4.73 | 1.97, 3.86, 2.42, 3.44, 2.10, 2.70, 2.08 |
| `--workers 1` | 3.30, 3.16, 4.52, 3.13, 4.25, 3.10, 3.27 | 4.76, 2.78, 3.30, 2.97, 3.17, 4.20, 2.88 |
| `--nodes 4` | 5.05, 4.81, 5.67, 5.19, 6.05, 5.01, 4.91 | 1.87, 3.21, 2.15, 1.97, 2.16, 3.11, 1.80 |

With one worker there is no gain over the baseline. The three cases together took 24% more CPU time than it did.

## Release 0.3.0

Missoula, by `run` and `verify`, three runs each in turn on a busy Zen 3 host. The baseline has simpler equations and writes four maps, not six.

| options | `19c1bec` | `76c694d` | processor seconds |
| --- | --- | --- | --- |
| none, on 8 cores | 5.60, 5.55, 5.15 | 2.61, 2.41, 2.50 | 38.5, then 18.7 |
| `--nodes 16`, on 32 | 6.87, 4.90, 4.92 | 3.69, 2.51, 2.78 | 51.7, then 62.4, over half of it in the system |

## 0.4.0

Missoula with no option, `run` and `verify` on 8 vCPUs with AVX2, in turn: 19c1bec took 4.41, 5.36 and 4.61 s, and 896e598 took 2.19, 1.85 and 1.90. That is 2.4 times as fast, with the full equations.
