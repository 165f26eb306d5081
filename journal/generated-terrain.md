# Generating terrain that drains

## The problem

Demos and scale tests need terrain of any size, made window by window, with the same bits everywhere. Drainage is a
property of the whole grid, and a window knows only itself. Summed noise is local, but it is full of pits, so rain on it
makes ponds and no rivers. It was not built.

## The design

Every node builds the same lattice of about 60,000 points, whatever the grid's size: it routes water to the main valley,
sets each point's height from the area that it drains, and repeats. A cell's height is then local. The lattice's squares
are folded along their lower diagonal, since bilinear patches would put a rise in every diagonal stream, and a smooth warp
hides the straight lines without changing what drains where. The river is cut in afterwards, from a formula.

The lattice took 43 to 47 ms. Cells take 33 ns each on one core, so 8,192 x 8,192 is about 0.1 s on 24.

## What went wrong

- **Cliffs on the divides.** Six rounds left them in the shaded picture. The guess was that the routing had not settled, but
  fourteen rounds left them too. A sweep that limits the slope between neighbours removes them, and makes no pit.
- **Torrents on large grids.** Slope first followed the number of lattice points drained, so a basin 120 km across had
  the slopes of one 15 km across, with far more water in them. On 4,096 x 4,096 cells of 30 m under 50 mm/h the solver
  stopped as unstable, at 114 m/s. Slope now follows the true area, and that run's top speed is 8 m/s. This made the terrain
  more real. It did nothing for the solver on terrain that really is so steep.
- **The demo's river ran backwards.** With free edges, 42% of an inflow seven cells from the west edge left over that
  edge. The demo's edges are closed.
