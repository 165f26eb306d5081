# Who does what in a node

The problem: waking a sleeping thread costs 25 to 50 µs on the test machine, and the target for the smallest efficient
task was under 90 µs. A design with one event-loop thread that owns the engine has three wake-ups between one task's
end and its remote reader's start. So the engine is under a lock, and whoever changes it does what has become due. A
worker writes its own results to the socket, and an idle worker with a core of its own polls the sockets for 1 ms while
the pump's thread stands aside. That gave about 35 µs a step for `stencil` with no work, against StarPU's 150.

The options below are all in the commit "Put the node's scheduling choices behind switches, to time them". Times are
`run_seconds` in ms on an idle 32-vCPU machine, as the median of three runs. Differences under about 10% are noise.

## Who takes in the walk's findings

At first the walker did, 64 at a time. One node with one worker then took 3.4 µs a task on `zipf`, where plain C takes
1.1. The profile was flat, and its top entries were each the first touch of some record: the walker's core had written
it, up to 16,384 tasks earlier.

| option | `basin` 64 KiB | `cholesky` 8 KiB | `zipf` | `pair` | `skip` | `zipf`, 1 node |
| --- | --- | --- | --- | --- | --- | --- |
| the walker, 64 at a time | 86 | 109 | 558 | 272 | 282 | 727 |
| the same, window 2,048 | 87 | 106 | 439 | 253 | 282 | 691 |
| **a worker, 512 at a time, when it runs low** | 85 | 98 | 559 | 222 | 215 | 487 |
| the same, and the worker polls sockets between tasks | 107 | 102 | 770 | 349 | 240 | 481 |

- Wrong guess: that the window's size was the cause. Shrinking it did little on one node. It helped `zipf` on eight, but
  a small window makes a reader keep copies whose overwrite it has not yet seen, which breaks the memory target.
- Wrong guess: that keeping *all* engine work on the worker's core would win. Reading sockets there costs more than the
  cache misses that it saves.

## Who sends

A worker that has a backlog now wakes the pump's thread to send, at most every 50 µs, and otherwise sends itself.

| option | `basin` 64 KiB | `cholesky` 8 KiB | `zipf` | `pair` | `stencil` |
| --- | --- | --- | --- | --- | --- |
| the worker always, system's TCP (BBR) | 82 | 96 | 514 | 269 | 83 |
| the worker always, Reno on loopback | 75 | 96 | 526 | 267 | 71 |
| **the pump's thread under backlog, Reno** | 69 | 96 | 499 | 250 | 75 |
| gather for 150 µs, window 4,096, Reno | 69 | 91 | 511 | 276 | 70 |

## How many workers are awake

With the default of 32 workers on one node, `skip` (3 million tasks of 50 ns) took 18.5 s on a loaded machine, where 41
nodes took 0.8 s: the workers spent their time on the lock. Now one worker is awake for each 4 µs of mean task time. If
no task ends within a millisecond, the mean is forgotten and the rest wake, so a long task after short ones costs 2 ms.

## Why two workers were slower than one

Missoula on 16 nodes had one block a node, and took a fifth longer with two workers than with one. The times here are
seconds for the whole run on 32 vCPUs of Zen 3, as medians of three, each in a round with its neighbours in the table.

A trace showed kernels of the same length, but twice the wait for neighbours. I first suspected the second worker's
polling. Letting only a lone worker poll did nothing (3.7), and polling for 10 ms cured it (2.9), so the harm was in
falling asleep. Yet one worker that never polled lost only 5%. The difference was the order of waking: a condition
variable wakes its oldest sleeper, so the two workers took the block in turn, each after a long sleep.

| one block a node, two workers | seconds |
| --- | --- |
| the oldest sleeper wakes | 3.61 |
| **the newest sleeper wakes** | 2.85 |
| and it polls for the time of 8 of its tasks | 2.84 |

With two blocks a node every core has a kernel, and the pump's thread can run only by interrupting one. It woke for every
arrival, and every 400 µs to look at its lease.

| two blocks a node, two workers | seconds |
| --- | --- |
| as before | 2.47 |
| every idle worker polls, for the time of 8 tasks | 2.28 |
| and the pump's thread stays away for 4 ms after a poll | 2.14 |
| and workers send their own rims under backlog | 2.11 |
| and each worker is pinned to a vCPU | 2.04 |
| the same without pinning, saves or the audit | 1.86 |

Pinning was not kept: 3% is too little for what it would do on a machine that runs anything else. A pause between polls
gained nothing in a second round. Keeping the pump away slowed `cholesky` with 2 MiB tiles from 0.94 to 1.06 on a machine with
cores to spare, and changed nothing on a full one. So it applies only where every core has a worker, and none of the
node's is asleep. An agent can't tell at launch how full its machine will be, so on a standing cluster it never applies.

The audit takes 0.5% of each worker's time, but in lockstep all 32 wait for each rerun. Long tasks now earn their audits
when the clock's second turns, so the reruns coincide: 1.95 became 1.90, and 1.92 became 1.85. A kernel's first audit
comes as early as before.

## Tile memory

`malloc` with 64-byte alignment left a producer with 525 MiB resident under `--memory 64MiB`. The pool of size classes
on huge pages fixed that. On `cholesky` with 2 MiB tiles, zeroing fresh pages was still over 40% of the pump thread's
time, so the default receive buffer went from 256 to 64 MiB.

| `cholesky n=32`, 2 MiB | runs, ms |
| --- | --- |
| receive buffer 256 MiB | 804, 844, 838 |
| 32 MiB | 746, 1038, 741 |
| 32 MiB, and 512 KiB socket buffers | 693, 1021, 976 |
| 64 MiB, and an 8 MiB copy budget | 1027, 1166, 1020 |

The smaller buffer is no faster beyond the noise, but it uses less memory. The smaller copy budget is slower.

## Polling yields

An idle worker now yields between polls. On a busy machine, `ragged` on 8 nodes took 1.51, 1.16 and 1.23 s with it and
1.65, 1.37 and 1.22 s without. That is within the noise; it stays because a poll that holds a core which the awaited
thread needs is the worst case, and the call costs under a microsecond.

The pool at first aligned 2 MiB tiles to huge pages, which seemed free. Beside StarPU, `basin` then held 3,953 MiB against
its 2,374, for 1,647 MiB of tiles. Each 2 KiB rim that was cut between two blocks took a huge page of its own. The node's
own count of its tiles was right all along, so only the comparison of resident memory showed it.
