# The slack in the plan, and breaches on time

Release 0.3.0 took 23% more steps on *paving* than 0.2.0, and was slower there. This entry counts how many steps [the plan](flood-planning.md)
wastes in other floods too, and wins back those that can be had safely.

## How much there is

I logged the fastest signal every 8 steps. The *ideal* is a Courant number of exactly `alpha` throughout, within `max_dt_s`.

| flood | ideal steps | 0.3.0, over those | now |
| --- | --- | --- | --- |
| *river*'s first hour, on 2,048² cells | 10,725 | 1.01 | 1.01 |
| Missoula | 4,558 | 1.02 | 1.02 |
| Merewether | 9,545 | 1.02 | 1.02 |
| Malpasset | 8,251 | 1.04 | 1.04 |
| Missoula mirrored | 826 | 1.07 | 1.07 |
| *county* | 5,803 | 1.08 | 1.07 |
| rain on Merewether's streets | 10,068 | 1.12 | 1.12 |
| n = 0.013 in 10 m cells | 4,215 | 1.21 | 1.19 |
| *paving* | 9,874 | **1.28** | **1.04** |
| *storm*, *region* | 10,000 | 1 | 1 |

So rivers have nothing to gain, and nor has a flood whose steps `max_dt_s` sets. I had hoped for several percent on *county*.

## The allowance was upside down

The plan allowed for a current to quicken by half of its excess over the deepest water's waves. Plots of 24 logs showed that the sudden jumps *end* at 1.7 to 2
times those waves, since a pond that overflows drives them. A current that is already 2.3 times as fast, as on *paving*, never jumped. Yet it got the largest allowance.
The allowance now stops at 1.7 times the waves. That number is measured, and no bound: a break stays possible, so the restart point still moves often there.

## What each change gains by itself

A model of the planner was run on 176 logs of storms, of which ten have 2 to 17 million cells. Steps include those redone, over the ideal at the plan's least signal.
Each row below the second is the new plan with one change.

| plan | steps, n < 0.025 | to 0.04 | rougher | storms that redo over 2% | the worst |
| --- | --- | --- | --- | --- | --- |
| 0.3.0, with the new restart points | 1.202 | 1.125 | 1.063 | 2 | 7.1% |
| **the new one** | **1.110** | **1.106** | **1.063** | **0** | **1.9%** |
| no limit on the allowance | 1.200 | 1.125 | 1.063 | 0 | 1.9% |
| a high signal fades by 10% in 32 steps, as before, and not 5% | 1.110 | 1.106 | 1.063 | 2 | 2.3% |
| no frequent restart points in every building storm with n ≤ 0.025 | 1.112 | 1.106 | 1.063 | 3 | 7.1% |
| no allowance for currents | 1.083 | 1.085 | 1.058 | 11 | 10.1% |
| none, but half batches and twice the restart points | 1.076 | 1.082 | 1.058 | 6 | 7.7% |
| about half of the allowance for a spill | 1.095 | 1.073 | 1.037 | 2 | 2.9% |
| half of the allowance for growth | 1.092 | 1.093 | 1.052 | 10 | 6.8% |
| that, and the margin above `alpha` counts towards all allowances | 1.076 | 1.081 | 1.054 | 13 | 11.8% |

A search over 18 parameters, on small grids alone, chose the smaller spill, and some of its runs chose the last row too. Eight logs of 1,536² cells then rejected both. A large grid has more pits, and
longer batches. So the 3% that is left on rough ground is the price of redoing under 2%, and I left it. The spill costs most in 2 m cells, up to a sixth.

Batches are also no longer shortened for a signal's growth where `max_dt_s` leaves room for twice that growth and a quarter more. That saves trips early in *storm*. It was not timed on several machines.

## On new storms

Seventy storms of 320² and 448² cells were generated after the plan was fixed. CPU times are single runs in turn, on a busy machine.

| n | storms | 0.2.0: steps, redone | 0.3.0 | now | most redone now | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| under 0.025 | 28 | 133,664, 21,833 | 146,005, 263 | 139,231, 248 | 1.5% | 121, 120, 117 |
| to 0.035 | 21 | 93,545, 1,596 | 102,710, 56 | 99,374, 0 | 0 | 75, 51, 53 |
| rougher | 21 | 83,916, 168 | 86,334, 0 | 86,134, 0 | 0 | 67, 39, 40 |

*Paving* takes 10,269 steps, against 12,685 and 0.2.0's 10,276. Its time falls by less than its steps, since with shorter steps more cells had waited.
In three runs in turn it took 12.3 to 14.1 core seconds, against 12.5 to 15.6, and 11.7 to 14.5 for 0.2.0.

## Breaches

A face that waits saw a breach only when it was next due: 1.2 to 7.6 steps late in four tries. Rain changes at a batch's end, and cells with an inflow or a level never wait, so those were within a step.

- A batch now ends where a breach starts and ends. Every face is due then, so an instant breach opens exactly on time.
- That alone made a *gradual* breach worse, always 8 steps late: at its start the crest has not yet fallen, and the face then waits. So a falling crest counts as it will be
  halfway through the wait, and water starts at once.
- Making a breach's cells due at every step would be exact throughout its fall. I did not build it, since it needs a second kind of pinned cell in the kernel.

A breach in a buried weir now ends batches too, so it changes the last digits as a snapshot does.
