# A river's wall dammed other valleys

**Found by** a model that listed the release's known faults. [The rule for mouths](../../flood-mouths.md) had recorded it as a cost.

**How it showed.** Where a river enters, its whole side is a wall up to 30 m above its bed. Rain in another valley on that side ponded against it, and an
arm of the river that turned back to that side was dammed. The run ended with code 0, and a note that named the wall but not the pond.

**The cause.** The wall has to cross islands, or the river runs back out by its other arm. The terrain alone doesn't tell such an arm from an outlet.

## The fix

A face is in *another valley* if the outline crosses a bank on both ways to it from the mouth.

- From 10 m above the river's bed it is not the river's, and is free like any other edge.
- Lower down it is in doubt, and stays a wall. If water gets 0.5 m deep against it, where the bed surely falls outward, the run stops at that batch with code 2,
  and prints the `[[boundary]]` that settles it. A valley that stays dry is never asked about.

## What was tried

| try | result |
| --- | --- |
| stopping for every such valley | The Clark Fork at Missoula was refused, for an arm that the inflow's own line crosses. A line now claims its arms |
| the same | 5 of 18 generated basins with rain and a river were refused, each for a gully of one or two cells. From six cells wide it is 1 of 72 |
| a wall as high as the river stands at the time (not built) | It is the right answer, but every block would need the mouth's level in every batch, and kept states a new field |
| refusing before the run (not built) | Nearly every real terrain has such a valley, and few of them get wet |

**The tests** are `guessed_walls` in crates/flood/tests/solver. All three failed before. The test of a mouth across an island had only a point in one arm, and the other
falls outward. It expects the refusal, and then runs with an inflow in both.

**The cost.** A run may be refused part-way, and once more for each further valley that gets wet.

Gullies under six cells wide were left out at first. They [stop the run too](rain-ponded-in-narrow-gullies.md) now.

Sills, seas and buildings have [their own page](walls-and-openings-in-the-wrong-places.md).
