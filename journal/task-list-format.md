# Parsing task lists once, and the `mix` kernel

## The problem

The largest list has 3 million tasks in 490 MB of JSON, and up to 1,000 nodes walk it. Parsing it takes 4.4 s of one core, so parsing on each node would cost over an hour of CPU. The budget for skipping a task is 25 ns, decoding included.

## Parsing

Names must be resolved against tiles declared anywhere earlier, which looks sequential. Two ways were considered on paper:

| way | cost |
| --- | --- |
| parse each chunk once with chunk-local name tables, then merge | every name is hashed twice, and the tasks are held in an intermediate form |
| first find the tile lines, then check and encode every chunk against one shared table | tile lines are parsed twice |

The second was built. A line can declare a tile only if it holds `"tile"` or a backslash, so the first pass is a `memmem` over most chunks. That pass ignores mistakes, and the second meets them all in order, so the first bad line is the one reported whatever the threads did. The 490 MB list compiles in 0.3 to 0.5 s on 32 cores, with `serde_json` and no parser of our own.

## The compiled form

An access is `tile << 2 | mode` in as few bytes as the list needs, and each number takes 0, 2, 4 or 8 bytes. The 490 MB list becomes 99 MB. A plain array of the runtime's 8-byte accesses would need no decoding, but would be about three times the size to ship; it was not built.

Measured with `crates/tasks/examples/skip_cost.rs`, as node 599 of 600, on a shared 32-core EPYC, three runs each:

| list | decoder | decoding alone, ns a task | with the walk |
| --- | --- | --- | --- |
| `skip`, 3 accesses | one loop, masked 8-byte loads | 7.0-7.6 | 15.3-15.8 |
| | a loop for each constant width | 7.5-7.6 | 16.0-16.3 |
| `fennmoor` moved to one group, 8 accesses | one loop | 10.7-12.0 | 30.2-31.2 |
| | a loop for each constant width | 10.8-11.1 | 30.7-30.9 |

The guess was that a bounds check for each access was the cost. It wasn't: the second decoder ("Measure the cost of skipping, and try constant access widths") gained nothing and was taken out. Decoding costs more than the few nanoseconds hoped for, and with 8 accesses the total is over 25 ns.

The first figures for memory, 37 to 44 bytes a tile, were wrong. One counted spare capacity that is never touched, and the next ran in the process that had just parsed. In a fresh process it is 25.8 resident bytes.

## The kernel

`fold` is the sum of `w[i] * (2i + 1)`. AVX2 has no 64-bit multiply, so the vector loop keeps a running sum and a sum of running sums in each lane, as Fletcher's checksum does, and multiplies once at the end. It still reads every word, and is tested on random words, not only on the ramps that `mix` writes.

One task that reads one tile and updates another, best of 30, in one process with the peers' C kernel (`gcc -O3 -march=native`, AVX-512):

| tile | ours | C |
| --- | --- | --- |
| 8 bytes | 18 ns | 19 ns |
| 64 bytes | 23 ns | 21 ns |
| 4 KiB | 140 ns | 204 ns |
| 64 KiB | 2.1 µs | 3.2 µs |
| 2 MiB, in the last-level cache | 77 µs | 107 µs |

So in cache our kernel is about 1.4 times as fast as the peers', and that much of a lead over them on a kernel-bound list is the kernel's, not the runtime's. From memory the two are level: sequential `cholesky` took 1.26 s against 1.22 s.
