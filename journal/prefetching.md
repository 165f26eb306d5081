# Asking for cells early

## The problem

[The roofline](local-steps.md) said that the kernel was bound by instructions. Two things said otherwise. AVX-512 computes 1.5 times fewer vectors than AVX2, and was only 1.27 times as fast. And the loop that updates depths has
95 instructions and took 11% of the time, where the one with 320 took 18%. A task of 16 steps works on 61 rows of 11 arrays, or 800 KB, and two threads share an L2 cache of 1 MB. So rows leave it between the task's cycles. The requests
for the next band came in bursts of 100, which stalled the core as the misses would have.

## Measuring on a busy machine

Whole runs differed by 10% from the load alone. All variants give the same bits, so I let one run change variant from task to task, and summed each one's thread time. That resolves 1% in 20 s.

## Each change

A task's time on a storm of 2,048² cells in the county's blocks, against the bursts. The first column is a loaded Zen 5 with AVX-512.

| change | Zen 5 | the same with AVX2 |
| --- | --- | --- |
| no requests at all | 0.97 to 1.01 | 1.03 |
| bursts, and the depths' loop asks for two rows below | 0.95 to 0.97 | 0.94 |
| the next band is asked for from inside the friction loop | 0.93 to 0.95 | 0.90 |
| both | 0.87 to 0.92 | 0.86 |
| both, with the records asked for only where cells are due | 0.79 to 0.83 | 0.86 |
| the same from the advection loop, which is longer | 0.75 to 0.79 | 0.80 |
| and the judging loop asks for the depths' records, a cycle early | a further 0.95 to 0.96 | a further 0.93 |

One or four rows below did no better than two. Bands of 4 or 16 rows lost up to 9% on small grids. Finishing the band's requests in a burst lost what it had gained. A river gains 4%. In the grid helper, asking for a side rim's line
eight rows ahead took the halos from 8.4% of a run to 4.9%.

On a quiet Zen 3, which has AVX2, the loops are slower and hide more. All requests together gain 7 to 9% there, and those of the depths' loop nothing. With them, and with the instructions that
[the mid-wait flux](mid-wait-flux.md) added, the county took as long as before. The compiler had also turned a choice between two values into a masked store, which that CPU does in microcode.

## What is left

Half of the vectors are computed at the ends of cycles, when all cells are due. The other half hold a few fast cells each. These are millions of pieces that would cover the due cells in mid-cycle, on a storm of 1,024² cells:

| piece | aligned | from any column |
| --- | --- | --- |
| 16 cells | 32.2 | 27.1 |
| 8 | 39.6 | 32.1 |
| 4 | 52.2 | 41.8 |

A vector made of two separate halves would need 19% fewer vectors in all with AVX-512, and 14% with AVX2, at twice the loads. I estimate 5 to 8% of a run, and did not build it. Computing east and south faces in separate
loops spilled fewer AVX2 registers, and gained nothing. Blocks of 512² gain 10% on a county with 8 cores, and would leave twelve machines with fewer blocks than workers.
