# A ring of pipes at rest stirred itself

Found by a model testing the sewers. Ninety minutes after its river had stopped, its manholes stood 2.2 m over that, and spilt. Of 1,000 random networks at rest, 114 made energy.

**Cause.** The added inertia followed the node's area, so it leapt at a crown while the flow was kept. Advection also gave back a velocity head that was never paid. The first guess, the level ahead, was wrong.

**Fix.** The least inertia is fixed, and advection is a drag that is never negative. None of the 1,000 makes energy. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** None that was measured.

**Tests.** `water_that_starts_still_never_has_more_energy_and_comes_to_rest`.
