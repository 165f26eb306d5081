# A bore is too high along a slanting wall

**Found by** a model testing the solver. Stoker's bore of 2.54 m was mapped 3.2 m deep in the cells along a slanting wall, at any size of cell. **It is mended in part:** 26% has become 4 to 8%.

**The cause.** A cell at a stair has a whole cell's area behind faces that are narrowed or heavy. It follows its neighbours like a weight on a soft spring, so a bore makes it overshoot. Short steps don't help.
True areas would change every volume and every kept state, and at 45° the areas are already right while the error is 14%.

| rule, on top of [a wide face's least inertia](../../crests-and-steps.md) | worst of seven angles from 3° to 45° |
| --- | --- |
| none | 16.4% |
| narrow faces lighter, by their width | 16.3% |
| all faces that reach up to twice as light | 8.8% |
| their levels taken up to 1, 3 and 10 steps ahead | 12.1%, 8.1%, 7.4% |
| 10 steps, narrow faces lighter, and all a quarter lighter | 5.7% |
| 3 steps at all faces of such patches | 30%: unstable |
| **up to 8 steps, only for a cell that surges** | 7.5% |

I chose the last. Less inertia than water has would quicken every wave along a wall, and stores energy where damping only takes it away. Damping must keep to cells that gain over 2.5 mm in a step: light steps would hold
its force for up to 15 steps, and then feed the wave. It changes no steady flow. In 150 random towns it raised no greatest speed by over 0.1 m/s among the eight fastest, and took no more steps.

It uses only the room that the step leaves for waves. So where the bore itself sets the step, less of it acts.

**The tests** are `test_a_bore_is_damped_at_the_stairs_of_a_slanting_wall`, and `test_known_issue_a_bore_is_too_high_along_a_slanting_wall`, which asks for 5%.
