# Rims that shrink on the wire

The problem: on 12 machines of 8 vCPUs, *county* took 227 to 476 MB of rims into each node, and *river* up to 1.15 GB. I had
taken the trips for a matter of latency. A plain exchange over TCP between six pairs of the same machines said otherwise:

| bytes | one way, the median of each pair, in ms |
| --- | --- |
| 64 | 0.7 to 2.6 |
| 25,000: one side of a river's block | 0.9 to 3.2 |
| 100,000 | 1.1 to 4.0 |
| 400,000 | 2.4 to 10.5 |

That is 40 to 170 MB/s, through tunnels that use the machines' own cores. So *county*'s rims alone need 3 to 12 s, beside 3 s of
kernels once slow cells take long steps. The bytes can't be scheduled away: a cut costs 12 bytes a cell and step, each way,
whatever the steps a task. Blocks that drift would send the same bytes in one direction.

## What predicts a rim

I recorded every seventh rim tile of a river's first 4,000 s and of a storm on 768² cells, and counted bits a value. A tile's
previous version is two sweeps old. Order n is the polynomial through the last n versions, with the words taken as integers.

| | river | storm |
| --- | --- | --- |
| zeros left out, as in 0.2.0 | 24.8 | 23.8 |
| order 1, one width for 4 values | 12.3 | 11.6 |
| order 2 | 8.9 | 11.1 |
| order 3 | 7.8 | 11.5 |
| order 4 | 8.2 | 12.3 |
| order 3 in floating point | 7.6 | 11.3 |
| **the best of orders 1 to 3 for each version** | 7.7 | 11.0 |
| the best for each 16 values | 7.6 | 10.6 |
| the best for each version, with one width for 8 values | 7.8 | 13.0 |
| the same for 16 values | 8.3 | 16.2 |
| the same with a length in half a byte for each value | 10.0 | 11.4 |
| the same in whole bytes | 14.1 | 12.8 |

Integers cost next to nothing beside floating point, and have no NaN or rounding to differ between machines. Under rain, wet and dry
faces alternate, so the usual wide groups of vector codecs lose half of the gain. The widths that I built are even, so that four errors fill
whole bytes, which should cost a quarter of a bit more. Words of 8 bytes are tried too, for solvers in double precision.

## Where it lives

In the connection, and not in the grid. A rim that held a difference would be part of the list, would have to be of a fixed size, and
would cost one machine too. The engine, saves, stamps and `transfer_bytes` know nothing of it, and any tile that changes smoothly gains.

- Both ends keep the same three versions, so a fault in that would give wrong bytes under a true name. The header's digest
  therefore covers the unpacked version. A mismatch breaks the link, and the next connection starts with no history.
- The sender says what is kept, from one room of 32 MiB for all its connections, or a quarter of `--memory`. Noise is never kept.
- Within a machine nothing is packed now. Zeros used to be left out there too.

[Trips](trips.md) has what it gains.

## Resting cells, and cells that change alike

On real machines a tunnel takes about 10 CPU seconds for a gigabyte, so I looked again. These are bits a value in the rims between two nodes, for `town` in its first ten minutes of storm and for `lowland`, where most of that cut is dry.

| | town | lowland |
| --- | --- | --- |
| as above | 9.4 | 1.4 |
| the history of both sets of rims together, so that the last version is one sweep old | 8.8 | 1.4 |
| each error less that of the word before, for whole versions where that is better | 8.8 | |
| a bit for each word, and no room for errors of zero | 8.4 | about 0.5 |
| **the last two together** | 7.4 | |
| two bits for each word's width, with the errors of neighbours | 7.3 | |
| an ideal entropy coder, with the errors of neighbours | 6.0 | 0.3 |

I had expected most from the younger history, but a storm's errors are noise, and that gained nothing once zeros were free. The chosen row decides for each 4 KiB, from one word in 15, which lost 1% against looking at all. An entropy coder would take longer than its bytes do.
Whole runs on four machines show less, since saves are a large part of their bytes: the town sent 0.48 GB in place of 0.54, and the lowland 0.29 in place of 0.40, both with their traces.

Reno and Cubic were tried again in place of BBR, with bursts of 10 to 150 KB each millisecond over a round trip of 2.8 ms. All three were within 4%.
