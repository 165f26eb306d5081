# Bridges at a slant passed less than their law

Superseded by [a bridge as one step](../../bridges-as-steps.md), which replaces both the moved opening and the mean of the lines.

Found by a model testing the hydraulics. At a skew of 45°, a line of 56.6 m acted as 52 m with a low opening and as 41 m with a high one. A square bridge in a channel at 30° to the grid passed 6% too little. It is partly fixed.

## Two causes

**A lost stair.** A line may follow a wall for one face before it goes into it, and no water passes there. Over 100 places, a channel of 40 m had a mean opening of 38.8 m at 30°, and 38.6 m at 45°.
With half of that face given to the next, both are 40.0 m. The scatter of 0.6 m is the cells' own.

**A forced turn.** Each face had its share of the line. So a river along the grid had to send half of its water sideways, and lost a velocity head doing that.
`Approach::keep_course` now moves the opening to the faces that the current runs at.

| errors of discharge | skew 45°, opening 1 m | 45°, 3 m | 30°, 2 m | a slanting span of two cells in a road |
| --- | --- | --- | --- | --- |
| 0.6.0 | −8.6% | −27.4% | −9.5% | |
| half of the stair | −5.8% | −24.7% | −7.1% | within 5% |
| and always by the current's direction | +4.5% | +0.9% | +1.4% | down to −16% |
| weighted by velocity head / (velocity head + 0.01 fall) | +2.7% | +0.9% | +1.1% | down to −9% |
| **the same with 0.1** | −0.6% | +0.5% | −1.3% | within 5% |

A great fall does turn the water square to the line, so the weight is needed. I chose 0.1 on these cases, and then tried −35° with 2.5 m, which went from −13% to within 3%.
Taking the river's projected width, as HEC-RAS does for a stated skew, gave 42 m for 40, but made the turned channel worse.

## The wall's true place

Square bridges in turned channels of 20 cells were still from −6.0% to +1.8% off. That scatter followed the length of their open faces, since half a stair is right only on average.
lines/walls.rs now finds each wall on 41 lines beside the bridge's, and takes their mean if the wall is straight and at a slant. The same 16 bridges are from −1.8% to −0.6% off, part of which is the walls' drag. The first case is −0.4%.

| where the gained width goes | a skew of 45° |
| --- | --- |
| to all faces alike | −3.7% |
| each end's own to its last face | −3.4% to +1.3%, by its place |
| **half of the sum to each end** | −0.6% |

At first the mean went as far as the wall seemed straight. A model testing that had a bridge along the grid pass 40% more, where its channel widened by a cell nearby
(`test_a_bridge_does_not_take_the_width_of_the_reach_below_it`). In its sweep of 100 throats, pools and wing walls, nine are now over 12% better than with half a stair, and three as much worse. Two of those are two cells wide.

## Still open

With a skew of 40° in a channel at 17°, the current meets one kind of face from behind. The other kind then has to take all of the opening, which it does now that the kernel keeps the sign of the crosswise speed.
Over four places, that took the error from −16% to −13%, and from −7.2% to −5.6% for 25° at 10°.

The rest is about one velocity head, 0.03 m, and hardly shrinks in cells of half the size (−12.8% and −11.8%). The walls' drag is a quarter of it. A bridge is a limit on each face's flux, so no water can cross a face against the fall, and the current
has to turn to the grid's axis. A cure needs the bridge as a jump of head on each face, which is stiff under a low soffit. That was not built.
No published case was compared.

## Tests

In python/tests/test_flood_bridges.py, `test_a_skewed_bridge_passes_its_law` and `test_a_bridge_in_a_turned_channel_has_all_of_its_width` fail on 0.6.0.
