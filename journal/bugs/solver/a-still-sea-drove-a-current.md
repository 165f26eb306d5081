# A still sea drove a current round a pier

**Found by** a model testing a city's harbour. A dock 18 m deep was open to a still `[[level]]`, and a quay met that edge at 34°. A creek left 0.23 m/s.
With nothing to drive it, that grew to 8.5 m/s and stayed, and 2.6 million m³ left for the creek's 9,000. With vertical quays it was new in 0.7.0.
[The later rules for walls](../../crests-and-steps.md) alone made it 11.7 m/s.

## The cause

A face out of a held cell paid for its own velocity only. Its water got its speed along the edge for nothing, as any water does that comes from beside a shut face.
So the energy head in the berth stood 1.67 m above the sea, which is v²/2g of the 5.7 m/s along the edge. An eddy that enters at a slant and leaves slowly gained that on each round.
The stairs of 0.6.1 had taken the gain away again. True walls don't.

## The options

| rule | verdict |
| --- | --- |
| Take the water as at rest along the edge too | Not built. On a staircase each of two faces pays for one component, while the cell between them has both, so the gain stays. It would also make a slanting channel pay to turn its water |
| Limit the flux by the whole speed | [Tried before](a-level-feeds-a-chute-wrongly.md). It acts only near critical flow, and the dock is far from that |
| **The face pays for the whole speed** | Chosen |

## The fix

`kernel/reservoir.rs`. A face that draws on a held cell loses (u² + v²)/2 for each cell's length, where v is the faster crosswise face of the cell that it feeds. That is Bernoulli's law, so it no longer goes by the two cells' depths.

- The charge may stop a face, but never turns it. As a plain force it would change sign with the face, and chatter beside any current along the shore.
- A thin stream that falls into the fed cell counts only by its flux. Otherwise runoff from a bank would keep a tide out of a narrow inlet.

The dock now has 0.12 m/s as the creek stops, and 0.01 m/s 100 minutes later.

**The cost.** Where a current runs along a level, water comes in only once the level inside is lower by that current's head: 5 cm at 1 m/s. The loops now skip vectors with no held cell.

**The tests** are `test_a_current_round_a_slanting_pier_dies_away_at_a_still_level`, and `test_water_in_a_dock_only_loses_energy_at_a_still_level`. With 0.7.0, five of its 16 random docks gain energy, one of them 240 times over.
My first random docks had a point source in deep water, and none failed: it takes a creek that falls in from the quay, and so brings spin.
