# A section along a tidal edge read zero

**Found by** a model testing the flood solver.

**How it showed.** A section across a river's mouth, on an edge that a `[[level]]` holds, read 0 of 40 m³/s, with no note.

**The cause.** A section sums the fluxes of faces. A level's water crosses none: it sets its cell's depth, and told only the ledger.

**The fix.** What a level gives or takes counts in the sections that have its cell's face towards that edge. At a margin of nodata that face may belong to
the next block, which has the cell in its halo and counts it there. A refusal would have been easier, but a mouth is just where a modeler wants a discharge.

**The tests** are `held_sections` in crates/flood/tests/solver, for a river and a tide. Both read 0 before. It costs nothing without such a section.
