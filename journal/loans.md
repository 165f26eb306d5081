# Large tiles between nodes of one machine

The problem: lists that exchange 2 MiB tiles ran no faster than on StarPU over TCP, and slower than on its shared memory. A
transfer was a checksum, a copy into the socket, a copy out of it into a buffer that was often fresh, and a second checksum,
the last three on the one thread that holds the sockets. The floor is no pass over the bytes at all: a version is immutable, so
its reader could use the owner's pages.

## What each way costs

Microseconds for 2 MiB that are not in the cache, from a C loop on a loaded 32-vCPU virtual machine with Linux 7.3.

| step | µs |
| --- | --- |
| a kernel's own read of the tile | 90 to 150 |
| one copy: `memcpy`, `pread` of a file in memory, or `process_vm_readv` | 190 to 350, all alike |
| fresh private huge pages | 130, but 5,900 when the host has to supply them |
| fresh shared small pages | 1,700 to 2,000 |
| fresh shared huge pages, by `MADV_COLLAPSE` | 550, and 4,700 to 8,000 in other tries |
| mapping and unmapping shared small pages | 530 to 590 |
| the same for a huge page, aligned and not | 10 and 145 |

- `process_vm_readv` is what Open MPI does. It leaves one copy and the fresh pages, and Yama forbids it between siblings on
  Ubuntu. It was not built.
- A plain shared file is slower than one copy, since most systems give it no huge pages. `MADV_COLLAPSE` does whatever that
  setting is, from Linux 6.1, and that decided the design.

## The design

The owner sends a place in its file, and keeps a reference to the buffer until the reader returns it. Kernels already copy
an output that has a second reference, so the engine and the simulator did not change.

- Holding the engine's pin until the return would have counted the memory exactly. But a pinned version can't be spilled, so
  an owner's room would depend on a reader's walk, and the argument against deadlock would fail. Loans have a budget instead.
- `Progress` can't stand for the return: it says that the reading task has started.
- After a broken link the reader may be paused and not dead. If its pages were reused it would compute a wrong version under a
  true name. So the owner waits for the process to go.
- One mapping keeps a dead owner's whole file in memory, beside its replacement. So readers swap in private copies with `mremap`.
- A relay would have to copy, so `run` has none.

**Wrong guess: that all large tiles could live in the file.** That was the first version (the commit "Lend large versions to
nodes of the same machine, in place of copying them"). On a busy machine, filling `cholesky`'s 1 GiB took 0.7 s in place of
0.16, and a flood would have paid the same and lent nothing. The likely cause is that `MADV_COLLAPSE` waits for every core. Now only
an output with a known reader elsewhere moves into the file, at the price of one copy in the tile's life, and pages are made in
batches. Floods' rims are below the threshold.

## The gain

`run_seconds` on an idle machine of 32 vCPUs, with 8 nodes of one worker and saving off. Three runs each, in turn, and every
answer of the new build checked. `exchange` and the large `transpose` were written for this.

| list | before | after | StarPU, TCP | StarPU, shared memory |
| --- | --- | --- | --- | --- |
| `exchange` | 1.61, 1.18, 1.37 | 0.385, 0.376, 0.379 | 1.44, 1.35, 1.49 | 0.99, 0.91, 0.95 |
| `transpose`, 2 MiB | 1.32, 1.08, 1.54 | 0.486, 0.543, 0.490 | 1.43, 1.08, 1.15 | 0.77, 0.76, 0.73 |
| `cholesky` | 1.15, 0.74, 0.94 | 0.748, 0.530, 0.529 | 1.16, 0.90, 0.89 | 0.85, 0.81, 0.71 |
| `fanout` | 0.199, 0.173, 0.162 | 0.127, 0.122, 0.117 | 0.344, 0.268, 0.264 | 0.259, 0.209, 0.239 |
| `basin` | 2.19, 1.81, 2.08 | 1.94, 1.56, 1.64 | 2.96, 2.32, 2.89 | 2.62, 1.99, 2.57 |
| `ragged` | 0.98, 1.02, 1.00 | 0.93, 0.84, 0.82 | 2.21, 1.90, 1.97 | 1.18, 1.19, 1.29 |
| `ensemble` | 0.142, 0.190, 0.153 | 0.133, 0.143, 0.147 | 0.52, 0.54, 0.61 | 0.51, 0.35, 0.45 |

What is left is the kernels' own traffic. `exchange` passes over 27 GB, which is 70 GB/s, and `basin` over 180 GB, which is 110
GB/s on 8 cores. Going past 2 times StarPU on `basin` and `cholesky` would take an order of tasks that reuses the cache more.

A process's resident size counts a mapped tile again, so the sum over nodes now overstates the memory in use.

Three runs of `exchange` on 6 nodes, with nodes killed and paused at random and one under `--memory 12MiB`, each had 3 recoveries
and the right answer. The simulator does not model loans.
