# Braking fast water to its energy

Superseded by [the full equations](flood-full-equations.md).

A 4 m column of water on flat 5 m cells at n = 0.03 completed with a peak of 35.5 m/s, where no front can pass 12.5.

## The cause

I copied the scheme into a small model, and wrote a first-order HLL solver of the full equations to judge it by. The fast
cells were not at the front. They were by the wall behind it, 15 s in, with 1 to 10 cm of water where the full equations
leave 0.9 m. Without advection a face keeps its discharge while its cell drains, so the water is pulled out until none is
left. The depths were wrong too, so clipping the recorded speed would have hidden a fault. The raised wave depth H was
not the cause: without it the same case passes 200 m/s.

Stopping such runs was the other choice. A test for it needs the highest water that a cell's water can have come from,
which under rain is the highest hill, and it would leave a modeler with no result.

## Options in the model

Greatest speed in m/s, and in brackets the RMSE of the greatest depths in m, for columns on a flat bed.

| rule above the critical speed | 4 m, n = 0.03 | 10 m, n = 0.03 | 30 m, n = 0.01, 1 m cells |
| --- | --- | --- | --- |
| the full equations | 5.9 | 10.6 | 25.6 |
| none | 27.8 (0.20) | over 100 | over 100 |
| Bernoulli, from the new inflows and the fall ahead | 7.2 (0.15) | 13.0 (0.54) | 50.0 (3.2) |
| from the new inflows and the fall behind | 8.2 (0.15) | 14.2 (0.56) | 52.6 (3.0) |
| from the last step's inflows and the fall ahead | 7.2 (0.19) | 11.8 (0.67) | 25.0 (4.1) |
| **from the last step's inflows and the fall behind** | 7.6 (0.16) | 12.8 (0.57) | 24.6 (2.9) |

New inflows have not been braked yet, so each cell passes on one step's acceleration too many. A plain cap at the critical
speed gave 5.2 and 8.3 m/s, too slow, and it would ruin normal depth on a steep slope.

The rule sits in the limiter and not in the momentum equation. There it needs no cell that a step did not already reach, so
the halo stays the same, and one comparison passes over nearly every vector.

## Options in the solver

I ran 300 releases at each of three roughnesses: 0.3 to 30 m deep, cells of 1 to 30 m, slopes to 20%, rough beds, cliffs,
free edges and sudden levels. The bound is Ritter's front after the bed's whole fall, √(4g·h + 2g·fall). The table counts
runs that completed above it, with the worst ratio.

| speed that enters | n = 0.01 | n = 0.03 | n = 0.1 |
| --- | --- | --- | --- |
| no brake (108, 74 and 23 more runs stopped) | 123 (7.8) | 95 (5.2) | 37 (3.7) |
| each neighbour's whole speed, the greatest | 113 (3.8) | 54 (2.8) | 16 (1.6) |
| the same, as a mean weighted by discharge | 45 (2.7) | 14 (2.0) | 7 (1.03) |
| the speed through the faces, one for each axis | 26 (1.6) | 0 | 0 |
| **the same, over the cell's depth of a step ago if that was more** | 5 (1.18) | 0 | 0 |

My wrong guess was that a neighbour's whole speed, being the true Bernoulli, would be tighter. My reading is that its
sideways discharge, over a depth that has just drained, is the very error that I was braking. One run at n = 0.01 still stops, at 100 m/s.

An inflow on an edge enters with Manning's speed for the bed. At first I took the greater of that and the speed along the
edge, and normal flow at 45° to the grid was 0.19% too deep. They are two components, and are now added.

## What it costs

| | before | after |
| --- | --- | --- |
| Missoula's deepest cell, greatest speed and steps | 26.858 m, 8.71 m/s, 5,809 | 26.858 m, 8.68 m/s, 5,809 |
| its greatest depths | | 3.3 mm RMSE apart, and 0.66 m at worst; the areas over 0.1 m agree to 0.999 |
| the delta and the small catchment | | under 1 mm apart |
| one core's time for Missoula, side by side on a busy machine | 10.7 s | 11.4 s |

The first version kept a line of shares, and scaled two whole rows if any cell needed it. That cost 18%, and 15% with the
speed that is never braked raised from 1 to 3 m/s (commit "Brake supercritical flow to the energy that it came in with").
A cell scales only its own outflows, so each vector can do that in place, and the line went.
