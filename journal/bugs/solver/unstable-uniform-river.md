# Waves grew in a plain river

**Found by** a model testing the flood solver against its own known answers.

**How it showed.** The manual's uniform flow of 0.969 m, in a reach of 800 cells, ended between 0.86 and 1.07 m, with exit code 0. A wave
two cells wide and seven long grew from rounding on its way downstream. Every release had it. The known answers missed it because their
channels were 60 cells long, smooth and dry at the start.

## The cause

Depth and velocity are each carried by a forward step from their old values, while the pressure uses the new depths. So the pressure's push
is not carried along, and gravity waves on a current gain a little at every step. Upwinding damps that for waves that run with the current, but
not for those that alternate across it. Without friction they grow at any Δt, so no Courant limit is a cure.

## The fix

The slope of the water is taken from h' + θ·(h' − h), where θ is half the water's own Courant number. In a steady flow that is nothing.
It quickens the waves by √(1 + C), so the signal that limits Δt grew too, by up to an eighth.

`bench/flood_stability.py` makes the whole step linear, friction and its easing included. This is the worst growth in a step over all
modes, Froude numbers from 0.005 to 4, and 0° to 45° from the grid, without friction. With friction (up to Froude 1.4, beyond which roll waves are real)
the figures are slightly smaller, and *none* stays none.

| θ / C | signal | Courant 0.5 | 0.9, as planned | 1, which runs may reach |
| --- | --- | --- | --- | --- |
| 0, as in 0.4.0 | U + W | 0.60% | 5.8% | 10.9% |
| 1/2 | U + W | none | none | 55% |
| 1/4 | the new one | 0.04% | 1.1% | 2.2% |
| **1/2** | **min(W + 3U/2, 9(W + U)/8)** | none | none | none |
| 1 | the new one | none | none | 32% |

The exact limit has Δt on both sides. Its two tangents, at U = 0 and at U = W, need no division and no root. W + U + min(U, W)/2 is stable too, but costs
20% more steps at Froude 1, against 12%.

h' − h is the cell's real change, which the mass balance leaves in a scratch array. A prototype summed the cell's four fluxes instead. That takes
an inflow or a culvert for a change of depth, and moved a culvert's steady flow from 6.40 to 6.26 m³/s. It is 6.40 again.

Advecting the pressure's push is stable too, but needs a wider halo.

**Not covered by the analysis:** cells that wait for different numbers of steps, and uneven beds. Those rest on tests.

## The tests

`long_reaches` in crates/flood/tests/solver: four rivers of 600 cells that start wet on 1 mm of noise, rivers at 3° and 20° to the grid, and a tide in
an estuary. All three tests failed before. The scheme's number is 5, and `a_state_of_scheme_4_is_continued…` continues a state that 0.4.0 kept.

[The cost](../../flood-cost-of-right-answers.md) is a few percent more steps where the fastest water flows.
