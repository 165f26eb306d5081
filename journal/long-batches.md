# Taking the survey off a flood's critical path

## The problem

A batch of 32 steps is two sweeps, and its survey was read one batch late. But a survey takes five trips between machines to have its effect: a block's tally goes to its join, that to the root, the root's value to every node,
each node's wants for the next batch to its neighbours, and their rims back. So once a sweep is about as short as a trip, the nodes wait for surveys. That was 38% of the critical path of a day of `lowland` at scale 4, on four machines
of two cores with a round trip of 2.8 ms. On real machines whole nodes waited for it for 9 to 15% of the time.

The machines here are network namespaces on one busy host, joined by relays with a delay and a rate. Wall times there differ by 10% and more between runs, so the shares of the critical path say more.

## The options

| option | sweeps that hide the survey | how far water can go unseen | why not |
| --- | --- | --- | --- |
| batches of 32, read three late | 6 | 128 cells | Four times as many surveys. Each makes nearly every task one that another node awaits, so those at the cuts no longer go first. A kept state would hold a queue of sights |
| push rims unasked | saves one trip | 64 | It gives up the rule that nothing unwanted is sent, on which the bound on memory rests |
| **batches of 128 while the signal is calm, read one late** | 8 | 256 | chosen |

A plan goes by older news, so the clock asks for 1,024 steps in which the signal has not leapt by 3%, and for a Δt within 2% of the usual batch's. The ratings' gains and the bridges' drifts are still found as often as before.

## What it costs in steps

These are sequential runs, before waves were slowed. The storms are 192² generated cells of 2 to 20 m, with n from 0.013 to 0.05.

| flood | steps before | with long batches | share of steps in batches of 128 | redone before | after |
| --- | --- | --- | --- | --- | --- |
| a day of `lowland`, scale 4 | 43,064 | 43,280 | 97% | 0 | 0 |
| `town`, scale 1, with its storm four times as quick | 26,974 | 26,974 | 66% | 0 | 0 |
| a river on 2,048² cells | 16,692 | 16,711 | 90% | 0 | 0 |
| Merewether | 11,763 | 11,786 | 70% | 816 | 816 |
| 16 storms | 192,715 | 193,809, and 1.4% more at worst | 32 to 89% | 384 | 651 |

The town's other batches followed each new raster of rain: 21 short ones, 15 times, though its signal never moved. A cloudburst brings under a millimetre in 15 s, so a calm flood's batches of up to that length are no longer cut short for rain.
That brought the town from 1,014 surveys to 287.

`bench/flood_accuracy.py` passes on the new seed 90817. Its river's error of depth went from 0.055 to 0.13 mm, of 3 allowed, and the other floods' hardly changed.

## Waking blocks

Water can cross a cell in each step, so the first build woke all blocks within 257 cells of it, in place of 65. **The river's tasks rose from 23,230 to 50,270,** and a test of sleeping blocks failed. But real fronts move a tenth to a fifth as fast.

So a survey now gives each block's distance from all the water that there has been. A block wakes within 65 cells, as before, or if water would reach it in two long batches at twice its present pace. If water comes to a sleeping
block all the same, the run goes back to its restart point, wakes all within 257 cells from then on, and repeats the very same batches. So the maps depend on none of this, and it can happen once in a run. Only `steps_redone` then depends on the blocks.
The river now has 22,119 tasks. It took an inflow that starts down a smooth chute of 1 in 5, beside a deep pond that keeps the signal calm, to make it happen in a test. Floods with culverts or pumps take the wide radius from the start, since water can leave those unseen.

## What it gains

| share of the critical path | `lowland` before | after | `town` before | after |
| --- | --- | --- | --- | --- |
| the survey's trips, and rims that were asked for late | 38% | 9% | 11% | 2% |
| the rims' own trips | 26% | 44% | 26% | 25% |

**The time fell by far less than that share,** since the rims' trips had been waiting behind it. Three runs in turn of the lowland, with no trace and with [smaller rims](packed-rims.md) too, took 11.6, 11.5 and 11.8 s before, and 10.6, 10.5 and 12.2 after,
with 39 to 40 s in kernels each. The town, in eight blocks, showed no gain. With no delay on the links the lowland took 15.8 s before and 15.4 to 16.1 after, but the host then took a fifth of the cores' time, so that says little. [What bounds a round now](placing-by-cost.md#what-bounds-a-round) is on another page.

What is left of the survey is mostly the first 1,024 steps. Its joins now live with the root where a level has at most eight, which saves one of the five trips while batches are short.

## Stalls that were left

A snapshot or a restart point still waits for its own survey. That is about five trips, at most 64 times a run and once for each snapshot: 0.4 s in all at a round trip of 2.5 ms.

## Why Merewether redid 816 steps

Its first batch breaks, which costs 32. The rest is one jump of the signal at 163 s, from 9.6 to 12.8 m/s within 8 steps, which is gone again a few batches later. It came with the lines of walls, whose faces count their reach in the Courant check,
but I did not find the cell. No alarm was on, so the restart point was still the start, 784 steps back. That is within the bound of a ninth. At 115 s a batch had come within 1% of the limit, so such a near miss now sets off the alarm.
With it 216 steps are redone.
