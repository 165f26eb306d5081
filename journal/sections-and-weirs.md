# Sections and weirs

A study needs the discharge through a line at any angle, and levees that are thinner than a cell. Both are laid on the
faces between the cells whose centres the line parts. That staircase has no gaps, so a ring levee lets no drop in, and a
section around the grid adds up to the ledger's outflow.

## Sections

The staggered scheme already has each face's flux, so a section is their signed sum. Projecting cell velocities onto the
line was not tried: it would not balance with the ledger.

- Blocks cut a section differently for each block size, and sums of floats would differ with that. Each face is rounded
  to 2⁻³² m³/s and summed as an integer, so `sections.csv` has the same bytes for every cut.
- A reading is the discharge of the step that holds its time. A flux is constant through a step, so there is nothing to
  interpolate, and the other steps add nothing.
- A gauge wakes its block at the start. A section may cross hundreds of dry blocks, so it wakes none: a block gets its
  part of the readings when water nears it.

## Weirs

| option | verdict |
| --- | --- |
| raise the cells under the line | not built: it takes storage away, and a breach would change the bed, which is never saved |
| set each face's flux from the weir's law | not built: the drowned law goes as the root of the difference in level, whose infinite slope at 0 makes an explicit step chatter |
| let the momentum equation move the water, and cap the flux at the law | built. The kernel already had a cap for each face, so the vector loops did not change |

A staircase is up to √2 times as long as its line. So each face passes only the flow of the length that it stands for,
Δx times the cosine between them. A breach takes its width out of those lengths, so it may be narrower than a cell.

100 m³/s over a weir across a flume 100 m wide, in 10 m cells:

| angle from square | the law's head | first result |
| --- | --- | --- |
| 0° | 0.7007 m | 0.7003 m |
| 22° | 0.6669 m | 0.6664 m |
| 45° | 0.5561 m | 0.5753 m |
| 63° | 0.4098 m | 0.4331 m |

The lengths had been expected to be exact at every angle. But within half a cell of the flume's side, the staircase runs
along the wall, and those faces pass nothing: 5% and 8% of the length. They now give it to the first face inside, and
all four are within 1%.

## Culverts

This was the first design. [Chains](culverts.md) have replaced it.

The ends may be on any two nodes, and a message at every step would undo the point of taking seven steps in a task. So
the ends hear of each other once a batch, which is also the same for every block size.

| option | verdict |
| --- | --- |
| fix Q for the batch from both levels, and apply it at both ends | not built: a shallow inlet can't give what the outlet has already been given, and would switch on and off |
| each end takes by its own level at every step, and what it took comes out in the next batch | built. No water is promised before it is there, and an end that is overfilled sends water back at once |

The water on its way is state. It is in one small tile, which the restart point copies and `keep_state` keeps. A batch
that is cut short by a snapshot gets only its share, or one step would pour out the water of 28.

## Hazard

The greatest depth times the greatest speed would overstate it, since they come at different times. So the product has
a record of its own, 4 bytes a cell in every run. `max_level.tif` needs none: it is the terrain plus the greatest depth,
added when the map is written.
