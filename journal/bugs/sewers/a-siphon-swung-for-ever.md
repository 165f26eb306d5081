# A siphon under a steep pipe swung for ever

Found by a model testing the sewers. It went from 10.0 to 26.8 m under a steady flow, where SWMM has 13.3. Of 1,000 harsh random networks, 91 swung by over 10 cm.

**Cause.** There were four. A flow up to a dry end was stopped at once. A supercritical one was cut to under critical. The drag of advection faded faster than the square of the flow grew, so more flow met less resistance. And falling water was braked by its own fall.

**Fix.** Each jump is gone, that drag is held at its greatest beyond a Froude number of 2/3, and only rising water counts. [The scheme's entry](../../sound-sewers.md) has the options and their figures.

**Cost.** None that was measured. **About one such network in 1,000 still swings**, by up to 0.55 m. The one that was traced has 17.7 m³/s at 5 m/s in a conduit of 2 m, whose limit of normal flow goes on and off as its ends' depths cross. SWMM's flow swings there too, and its level by 0.11 m. Turning off each term of advection, and the upstream weighting, did not cure it.

**Tests.** `a_steady_inflow_ends_in_steady_levels`, and `known_issue_a_torrent_in_a_very_short_conduit_ends_steady`.
