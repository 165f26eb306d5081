# Arcs for bends, and smooth channels among sub-grid cells

[Faces that reach to a wall's line](walls-and-banks.md) left three known errors. All figures here are by `bench/flood_slants.py`, in percent of Manning's depth, for concrete ten cells wide.

The first question for each was whether it shrinks with the cell. If so, it may be the grid's own.

| | ten cells | twenty | so |
| --- | --- | --- | --- |
| a bend with a radius of 4 widths, and of 16 | 47, 8 | 28, 15 | not of first order: a fault |
| a chute in cells of 4 pixels, between walls and banks | 27, 24 | 27, 38 | a fault |
| a bridge in a slanting gap | [below](#a-slanting-gap) | | the grid's own |

## Bends

**The reference.** In a long bend the equations have an exact solution: each streamline has Manning's speed on its own slope, and the level tilts across. Its mean depth is a straight channel's, up to terms in the square of width over radius.
A real bend also loses head to its spiral flow, which these equations lack. The earlier figure of a fifth was the depth at the head of a bend that had not settled. By its friction, the error was twice that.

**The cause** was as guessed. A line fits a short piece of an arc, with its ends on one side and its middle on the other. The next corner takes another piece, so the wall that the faces reach to is ragged by up to half a cell.
And a contour ended where it turned back, which an arc does wherever it runs along the grid.

**The rule.** A corner takes the tangent of a circle of least squares, if that fits more faces than a line does. Far faces count for less, so the circle changes smoothly from corner to corner.

| between walls, at a radius in widths | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| lines | 62 | 47 | 28 | 16 | 10 |
| arcs of up to 24 faces each way | 22 | 11 | 4 | 3 | −1 |
| with weights, and a slack of 0.72 cells | 20 | 9 | 3 | 3 | −1 |

A circle has one more unknown than a line, so it is noisier on a straight wall. These tried to have both:

| | a blurred wall at 34° | a wall at 2° | the worst gentle bend |
| --- | --- | --- | --- |
| lines alone | 7.6 | 0.3 | 13 |
| always the arc | 13 | 7.3 | 6 |
| the arc only if it is five faces longer than the line | 6.7 | | 9, and 18 in twenty cells |
| always the arc, with its curvature faded out under a sag of 0.35 cells | 9.2 | 6.7 | 5 |
| **the same, with 31 faces each way** | 8.2 | 0.1 | 4 |

The third row looked safest, and was the worst in bends. A line and an arc differ by a quarter of a cell there, so each change from one to the other is a step in the wall. Smoothness matters more than truth.

The arcs also mended a fault that no test had met. A straight wall at 27°, whose stairs nearly repeat, was 15% too deep, and one at 44° was 6%. They now have −1% and 1%, but 26° went from 0 to 4%.

**What is left is the scheme's own.** Upwind advection has a viscosity of u·Δx/2. In a bend that adds Δx·u²/2gR² to the friction slope, or Δx/R velocity heads for each radian. It predicts 23%, 7% and 2% at radii of 2, 4 and 8 widths, where the solver has 20%, 9% and 3%.
In twenty cells it has 15% and 4% at the first two. That is 0.08 heads for a right angle at two widths. No note names such bends, since the loss of a real one is left out altogether. I found no source that I could open to compare the two.

## Sub-grid channels

Switches in a copy of the crate, with one kind of vector so that it built in a minute, took out one rule at a time. That found five causes, where the earlier guess had one.

The chutes all stood near 1.3 times their depth. That is critical depth, so they were not rough but choked.

| cause | rule | by itself, with all the others in |
| --- | --- | --- |
| A face whose neighbour behind is shut had no speed of approach, so it passed a weir's flow. The water that it dammed then made it look like a crest | It takes the water's whole speed, once it is drowned | a trapezoid's chute: 32 to 2 |
| A cell of one wet pixel may give 0.6 of its water in a step, and should give several times that | The current is led round such a tip | walls at 4 and 8 pixels: up to 35 to 3 |
| A narrow face's small flux marked it as a shallow stream, which may slow its neighbours but not speed them | It counts four times | walls: 5 to 1 |
| Banks were sought by their rise and their width in pixels, so fine pixels had none | They go by cells | a parabola at 4 pixels: 28 to 1 |
| The limit of critical flow knew nothing of the bed's slope, so a stream could hardly pass through it | A twentieth of the depth, less the level's fall, counts as energy | walls at 8 pixels: 25 to 1 |

A sixth was [the outlet](bugs/solver/a-subgrid-outlet-at-a-slant-dammed-its-river.md).

**Tips.** I had meant to let such a cell hand on what arrives, as outlets do. But fluxes are no part of a task's state, so each task would start choked. Ten times the cap cured 4 pixels and not 8, and lets a cell go under zero. More storage would change volumes.
What works is geometry. A steady flow has a stream function at the corners of cells. Moving its value at the tip towards the wall's narrows the tip's two faces, and widens the other two there as much. A uniform current still balances, and the kernel needs nothing new.

**The energy's share** is a trade. That limit holds at every sub-grid face because it made rough rivers agree with their pixels.

| share | 0 | 0.02 | **0.05** | 0.1 |
| --- | --- | --- | --- | --- |
| depth 10 m down a chute of 2% from a flat reach, where plain cells have 1.00 m | 1.29 | 1.26 | 1.02 | 1.00 |
| Malpasset's agreement at 2 pixels | 0.990 | 0.989 | 0.989 | 0.981 |

These gained little or nothing, and are out: no tilt of the level beside walls, strips that aren't raised, and the mean speed of the entering water as that of approach.

With all five, those channels and a trapezoid and a parabola are within 4.6% at 2, 4 and 8 pixels, in 36 cases at other angles.

Walls that are thinner than a cell still get no line.

## What it costs

These are CPU seconds of release builds on one core, three runs in turn. The later build also has that day's other changes.

| | 0.6.1 | before | now |
| --- | --- | --- | --- |
| Merewether on its pixels | 5.7 to 6.8 | 6.1 to 6.9 | 5.8 to 6.2 |
| at 2 pixels | 1.5 to 1.6 | 1.6 to 2.0 | 1.9 to 2.1 |
| at 4 | 0.56 to 0.61 | 0.74 to 0.77 | 0.87 to 0.96 |
| the first 900 s of a generated town | | 5.3 to 8.3 | 5.4 to 8.5 |
| Missoula's river at 2 pixels | 7.9 to 9.2 | 5.7 to 7.1 | 5.1 to 6.4 |
| at 4 | 2.0 to 2.3 | 2.1 to 2.4 | 2.2 to 2.3 |
| Malpasset at 2 pixels | 3.3 to 4.4 | 2.8 to 3.2 | 3.0 to 3.2 |
| at 4 | 1.2 to 1.3 | 1.2 to 1.3 | 1.2 to 1.3 |

The search for lines is paid once, and is a quarter of Merewether's time at 4 pixels, where the vector loops are under a fifth. Lines are now grown by bisection, which paid for only part of the arcs.
What stands in the way is that all of a tile is searched, though most of it stays dry, and that each corner walks and fits its contour anew.

## A slanting gap

These are the worst errors of a drowned bridge's discharge, in percent, of 32 random angles and places. The gap is 16 m long, and the bridge 1 m inside it. A gap along the grid has −4 to −7%, by its own entrance.

| cells across | 0.75 | 1 | 1.5 | 2 | 3 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| plain | | | −18 | −9 | −8 | −6 |
| sub-grid | −19 | −10 | −8 | | −5 | |

| attempt, on the two worst of 16 sub-grid gaps | result |
| --- | --- |
| none | −13.0, −13.1 |
| A face with a wall at both ends and a strip to get back had three ends, and lost them all. They are now joined | −10.0, −13.1 |
| and tips, and narrow faces' speeds | −10.0, −12.7 |
| and no strip is raised by the ground in its way | −10.0, −12.0 |
| no cap, no limit of critical flow and no tilt | no change |
| with the joined ends, the law is credited with the head that the water gains in the cell after the bridge | −7.1, −10.8 |

The levels show why. In the first, the bridge's faces are at the mouth and wider than the gap, so the water speeds up after the bridge, and that head is lost on top of the law.
In the second, the road's corner is thinner than a cell, whose one level is the lake's, so the gap's exit is half shut. In plain cells, a gap of 1.5 cells has stretches of one.
The credit mends the first kind, and stays. It is at most the head of the gap's mean speed, or a drop just after a bridge would draw on it. It takes the mean error from −2.6 to −1.5% at 0.75 sub-grid cells, and from −2.1 to −0.9% at three plain ones. The worst cases hardly move.

No rule for faces gives a cell two levels, or the raster a width that it lacks. So this is the grid's own error, and a note names the bridge and the size of cell that would do.
