# Planning Δt through a storm

A batch's Δt is chosen from a survey that is one batch old, and a batch that passes the Courant limit is redone. Release 0.2.0 allowed
for 2.5 batches of the signal's recent growth. Of 18 new storms it redid 22%, 32% and 56% of the steps in three, and a real terrain of 17 million
cells redid 22%. [flood-restart-points](flood-restart-points.md) makes a redo cheaper. This entry makes it rare.

## What the signal does

I logged the fastest signal and the greatest depth every 8 steps in 57 floods, 40 of them small generated storms with n from 0.013 to 0.05.
The signal hardly depends on Δt: at `alpha = 0.5` one storm had the same bursts at the same heights. So a planner can be tried on the logs in a second. There are four things to foresee:

| what | example | warning |
| --- | --- | --- |
| the first film starts to flow, everywhere at once | 0.1 to 5.2 m/s in one step, off Merewether's roofs | the rain's depth nears 1 mm |
| streams gather | 2 to 10 m/s in 170 steps on Missoula | the trend, if batches are short |
| a pit fills and starts to spill | 9.3 to 10.1 m/s in 8 steps at n = 0.05, and 8.1 to 10.1 at n = 0.03 | none in the signal, but the deepest water's waves were already 8.9 and 7.2 |
| a pond overflows onto smooth ground | 15 to 22 m/s in 80 steps, and 28 to 33 in 8, at n = 0.015 | none |

I had guessed that the margins wasted much of a run. They did not: the old plan took 8% more steps on rough ground than one that knew the future, with batches of 64.

## What each part gains by itself

On the 57 logs. Each row is the whole plan with one change. Steps are those kept, over those of a plan that knew the future, with batches of up to 64.

| plan | broken batches, of 32 | of 64 | steps, n ≥ 0.04 | steps, n < 0.025 | mean batch |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 41 | 56 | 1.08 | 1.19 | 62 |
| **this one** | **2** | **4** | **1.06** | **1.22** | **34** |
| no short batches after the rain grows heavier | 5 | 17 | 1.07 | 1.21 | 37 |
| none while the signal grows by 4% a batch | 2 | 5 | 1.09 | 1.26 | 55 |
| neither | 10 | 27 | 1.08 | 1.24 | 62 |
| no allowance for the first film | 3 | 8 | 1.05 | 1.20 | 35 |
| none for a spill | 2 | 5 | 1.04 | 1.21 | 34 |
| none for a current's quickening | 21 | 22 | 1.06 | 1.11 | 32 |
| twice that allowance | 1 | 1 | 1.07 | 1.34 | 35 |
| a high signal is remembered 20 times as long | 2 | 3 | 1.06 | 1.26 | 35 |
| short batches wherever a current sets Δt | 1 | 2 | 1.06 | 1.21 | 28 |

The allowances lapse once the signal has rested for as long as it took to rise. That changes no mean, but saves 8% on Merewether's streets, which soon come to a steady flow.
The spill has the weakest case here. I kept it because the breaks that it stops come with no alarm, so each goes far back.
The last row lost because every batch costs a trip between machines, and runs on smooth ground have frequent restart points anyway.

**Smooth ground pays,** until [a later change](flood-planning-slack.md). Where the old plan happened not to break, a paved storm now takes up to 24% more steps. It broke in about half of such storms, at 22 to 46%.

## What failed

- **One allowance for currents on any ground.** Small grids of rough ground have their Δt set by pits, so it seemed free. But among 17 million cells
  some chute is faster than any pit, 22 m/s against 13. *county* then ran at a Courant number of 0.75, and set off restart copies. Its chutes quickened by only about 8% at a time.
  The allowance now falls with the cube of n above 0.03. That power is a fit, not a law.
- **A spill of 1.5 m/s on any ground** broke two storms at n = 0.03. At 2.5 m/s, mild storms in 2 m cells took a fifth more steps. So it goes with 1/n, and is at most 0.4 of the pit's waves.
- **Learning the allowance** from the greatest excess of signal over waves so far. For as few breaks as the plain rule, the streets took a fifth more steps.
- **Taking a broken batch's signal as it is.** It may be the nonsense that followed the first broken step, so it counts for 1.2 to 1.5 times the limit, and the next batches are short.

I did not try to count a spilling pit's signal by the depths of its faces. That would loosen the check itself, and I have no proof that it is safe.

## On new storms

| case | 0.2.0: steps kept | redone, at worst | now: kept | redone |
| --- | --- | --- | --- | --- |
| 6 new storms, n of 0.04 and 0.05 | 26,093 | 0 | 26,729 | 0 |
| 9 new storms, n from 0.025 to 0.035 | 44,041 | 55.6% | 46,233 | 0 |
| 3 new storms, n of 0.015 | 15,228 | 31.6% | 16,615 | 0.7% |
| Missoula | 4,657 | 0 | 4,631 | 0 |
| the same, mirrored to 17 million cells | 1,027 | 23.4% | 917 | 0 |
| *county* | 6,355 | 5% | 6,255 | 0 |
| rain on Merewether's streets | 11,154 | 2.0% | 11,255 | 0 |
| rain on Malpasset's valley | 3,625 | 0 | 3,989 | 0 |
| Malpasset's dam break | 8,502 | 0 | 8,541 | 0 |
| paved ground in 2 m cells | 10,276 | 0 | 12,691 | 0 |

The 18 new storms were generated after the plan was fixed: a third begin late, and a third rise in jumps. With batches of 64 or of 128 steps, only the same one broke, at 0.9%.
The other cases were known while I tuned. The plan is no guarantee: one of the 57, at n = 0.03, jumps to within 1% of the limit, and with an earlier form of the kernel it redid 30%.

## Why *river* has so many steps

I looked at its first hour, on 2,048² cells. Margins are not the cause: the mean Courant number is 0.89. Its 12,000 m³/s enter 28 cells at a closed edge, and make a mound 13 m high whose corners have a signal of 28 m/s.
From 20 cells away nothing is faster than about 17. Spreading the inflow over more cells would save up to a third of the steps, but it would lower the depths there by metres, which
is another answer to the user's scenario. So I left it.
