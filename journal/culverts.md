# Culverts as chains under the grid

## The problem

The two ends of a culvert heard of each other once a batch of 28 steps, and each step's take was capped at half the
difference of level. Both made the flow a function of Δt. Between two lakes with held levels, against the documented law
at the measured levels of the two end cells (the swing is the range of the last 200 readings, over the law's discharge):

| case | before: mean / law | swing | now: mean / law | swing |
| --- | --- | --- | --- | --- |
| 1.2 m pipe, 0.2 m of head, 5 m cells | 0.96 | 3.6 | 1.000 | 0.004 |
| 5 by 1 m box, 1 cm of head | 0.11 | 3.6 | 1.000 | 0.001 |
| 5 by 2 m box through a weir, one link | 0.15 | 6.6 | 1.000 | 0.000 |
| 3 by 2 m box, 0.5 m cells | 0.50 | 0.96 | 0.996 | 0.000 |
| 8 by 2 m box at 43° to the grid | 0.50 | 2.1 | 1.005 | 0.000 |
| 1 m pipe, 100 m cells | 0.89 | 1.5 | 1.000 | 0.000 |

The old swings are those of a section in the lower lake, since nothing recorded the culvert itself. The new ones are the
culvert's own. In a study case with a section in the lake, a steady flow now reads from 6.399 to 6.401 m³/s.

## Options

Only the last was built. The others were ruled out on paper.

| option | verdict |
| --- | --- |
| solve both end cells implicitly at every step | exact and stateless, but a signal would jump the culvert's length in a step. No halo holds that |
| swap wave variables once a batch, as on a transmission line | stable, but the delay adds a false inertia and storage whose product is the batch's length squared. So surges would still depend on the batch |
| the inlet decides, from a tailwater that is handed along a cell a step | the water in flight acts as negative damping of about delay / pit area, which quadratic friction only bounds. A small pit would ring for ever |
| a plain 1D channel with its own losses | steady, but part-full flow would no longer be the documented law |
| a chain with momentum, whose links share the law's losses | built |

## How it works

A node lies under each cell between the ends, and a link under each face. They are stepped in the wavefront with the rows
above them, so they have the grid's reach, and the same bits at any cut. Each block that has parts has two small tiles,
which a sweep reads and writes in turn. They are not layers of the water tile, since culverts cross, and most blocks have none.

The law needs both end levels, so links hand them along, a cell a step. Each link then takes 1/N of the law's loss for its
own discharge. The losses sum to the law's in steady flow, and in a drowned barrel they don't depend on what was handed along,
so the delay can't feed a swing. The entrance is a cap on the first link. Inertia is physical, unless a link needs more to be stable.

Above the roof a node's slot narrows as 1/head, so its wave is √(g·head), which the time step already suits. A slot as wide
as the barrel would store 20 barrels under 20 diameters of head. This one stores 4.

Links follow faces, so a section counts the links under its own faces, and a closed section balances.

## Wrong guesses

- **A link that turns can stop for a step.** That made it easy to share a node's water among the links that draw. But in a
  leapfrog scheme, a stop at the turn adds energy. A one-cell pit behind a 6 m box still swung by 1.39 m after 20 minutes, and one behind a
  500 m pipe by 0.69 m. Now a link turns at once, on a small claim. With that, and losses that are linear at low speed, they
  were 0.05 m and 0.002 m. The two changes were not measured apart.
- **The 0.05 m that is left is the culvert's.** It is the lake's own seiche: the far shore has nearly as much, it fades as 1/t, and it is
  the same with Δt cut to a third.

## What it costs

A pit of one cell overshot by 10% to 50% of the fall in these cases, against 8% to 21% before. That is the surge of a barrel with
momentum. A narrower pit can [overshoot by more than the whole fall](bugs/solver/long-culvert-under-a-small-head.md#pits-that-overshoot). A 100 m box whose tailwater was just under its roof passed 11% less than the bare formula, whose
friction jumps at the roof.

## Width

Strips used to be spaced evenly about the line, so 5.2 m in a 5 m ditch put half of the box on the bank, and raised the
headwater. Now the first strip is a whole cell, at the end itself, and more width only adds strips: in the lowest open cells
beside it, or in the same cells again. At 12 m³/s, boxes of 3, 5, 5.2, 7, 10, 10.5 and 16 m hold 2.306, 1.940, 1.924, 1.840,
1.788, 1.783 and 1.757 m. Before, one step up in that series added 0.2 m.

## Inverts

The ground used to override a typed invert in silence. Cutting the cell down to the invert could open the embankment, so a
buried end is refused. Within 0.1 m the typed number is used. With no invert, the higher end is the sill, and it is refused
if it stands on a bank. Testing only the higher end lets a culvert on a steep hillside pass.

## Kept states

The summary has the same fields as before, and the chains' parts are in a file of their own. Water that has no chain to go
back to, from an older state or a culvert that has moved, comes out at the nearest mouth. So one path serves both.
