# Receptors find their water by steps

**The problem.** Five bugs had one cause: a receptor searched squares of cells round its corners. It looked through walls, missed the middle of a narrow polygon, moved points onto the grid,
called unknown dry, and took 35 s for one warehouse.

| option | verdict |
| --- | --- |
| Keep the squares, and test each cell's line of sight | Right, but slower still: up to 40,000 cells for each cell of a roof |
| Give each cell the number of its compartment | A wall with an open end parts nothing, and the numbers need the whole grid |
| Sweep outwards from all open ground, a step at a time, and let no step cross a weir's face | Chosen |

With no weir, the sweep gives just what the squares gave: the greatest level among the nearest open cells. So the old test stands, and a test of random shapes compares it with plain squares.
The warehouse takes 0.7 s. A diagonal step needs one of its two ways round to be open, as water does.

Faces alone are not enough. A cell is wholly on the side of its centre, so a point 2 m behind a wall may lie in a cell of the river. Each place therefore first takes its cell by the gauges' rule.
On sub-grid terrain it takes the nearest pixel of that cell. A place on the line itself counts for neither side, so a wall that is drawn on a building's outline leaves it dry.

**Unknown.** Only pieces of the maps that water came near had tasks. Now a dry piece with receptors has one too, which tells dry from unknown. A receptor's answer is the greatest of its pieces', with NaN as the least.
That costs a read of the terrain for each such piece, in each member. With a quarter of them in a flood, 100,000 houses on 4 million cells take 3.6 s of CPU in a development build, or 5.3 s beside a weir. The release 0.7.0 took 0.9 s.

**The reach** is 50 m, up to 500 cells. A task holds its piece and twice the reach around it, which is 5 million cells at most. Beyond the reach the answer is unknown, and never dry.
