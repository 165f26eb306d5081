# A free outlet latched shut

**Found by** a model testing the flood solver, in two ways.

**How it showed.** A wet channel whose inflow rose gently let out none of 648,000 m³, and stood 7.3 m deep for a normal depth of 1 m. A culvert
that ended in an edge cell was dammed to 8.9 m. Both ended with code 0 and no note.

**The cause.** An open face let out at most twice the speed of the face behind it, and nothing under 1 mm/s. That kept lakes still. But behind a shut face
water arrives only as fast as one cell fills, so the face kept itself shut. A culvert's water crosses no face at all.

## The fix

The threshold had two jobs, and each has its own rule.

- **Letting out.** Some water leaves without a current: down a falling bed by its depth alone, and on a flat one as fast as it arrives, however slowly. A
  culvert's discharge counts as arriving.
- **Holding a lake.** Water that is level at time 0 stands outside too, and what rises over it leaves at the speed behind a bore. With an inflow or a level
  in the scenario, a current of 1 mm/s still draws it down, since a river that starts wet must reach its normal depth. Under rain alone nothing does.

## What was tried

| try | what went wrong |
| --- | --- |
| the depth at time 0 as a floor everywhere (a prototype) | 5 mm of rain started a current, which drained the whole lake |
| that depth as a ceiling on outflow too | A river never falls below its starting level. So only level water counts, and only without a river |
| Manning's speed less the speed along the edge | The sideways faces of a slanting margin fit their slope up the far bank, and leaked. A reach fell by 3.4%. A face that a current runs past keeps the old rule |
| no exception to that | The strip behind a levee drained only through the culvert's own cell, 0.51 m deep. Nothing can arrive in such a ditch, so it leaves by its depth |
| the current along the edge in the face's velocity | Not built: a halo's first row doesn't know the row before it, and the next row reads that velocity. So only the flux goes by it, and by the culverts |

A lake that a stream feeds, against an open edge on a falling bed, still drains. The terrain that went on would drain it too, and the manual says to give it a level.

**The tests** are `outlets` in crates/flood/tests/solver. Four of the six failed before. The others guard water that starts on a slope, and a current along a free edge.

**The cost.** The law is worked out twice for each open face, and a block on the outline reads its first depths once more.
