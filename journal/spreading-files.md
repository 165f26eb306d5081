# Getting one file to 150 machines

## The problem

A run's program and inputs start on two machines, and every machine needs them. Sent straight from one source, a file
that takes 1 s on a link takes 150 s. A tree that the registry plans would have to be planned again at every loss.

## The choice

A machine sends a blob to two others at a time, and refers any further asker to those two. A receiver passes bytes on as
they arrive. So the tree builds itself, and when a relay dies its subtree asks the source again, from the first byte.
Nobody trusts a relay: every receiver hashes what it gets. Passing on only whole files would cost one transfer time for
each of the 7 or more levels, so that was not built.

`crates/blobs/examples/spread.sh` runs 150 stores in one process, each with its sending capped. With 8 MB at 64 Mbit/s one
transfer takes 0.99 s. The machine's 32 cores were shared, at a load average of up to 120:

| receivers for each sender | chunk | seconds |
| --- | --- | --- |
| 1 (a chain) | 128 KiB | 8.9 |
| **2** | **512 KiB** | 3.4, 3.6, 4.3 |
| 2 | 128 KiB | 3.4, 3.6, 3.8 |
| 4 | 128 KiB | 5.7, 6.4 |

Two receivers share the sender's link, so 2 s is the floor for that shape. A chain's floor is 1 s, but the last machine
follows 150 referrals and waits for 150 chunks. The chunk size made no difference that the noise would show, and the
larger one means fewer hand-overs to the disk thread.

## A wrong guess

The first runs took about 6 s at any link speed. That is close to the dial time-out, so we blamed the listen queue and
lengthened it. Nothing changed. A profile showed two real causes: P-384 in every handshake (see `connections.md`), and the
example running all 150 fetches in one task. The longer queue stayed, though nothing measured has needed it.

## Not solved

A slow relay slows its whole subtree, until it has been silent for 20 s.

## Memory

On a stand-in cluster, `submit` with a 1.5 GiB input peaked at 14 MiB resident, and `fetch` of 1 GiB of results at 29 MiB.
No agent passed 23 MiB.
