# An ideal pump emptied its well in one step

Found by a model testing the sewers. It gave 80 m³/s, where SWMM has 0.1. One that started at a river took an infinite flow, and failed the run. `DUMMY` conduits did the same.

**Cause.** It took all that its node could supply.

**Fix.** It passes what flowed into its node in the step before. That water raises no level meanwhile: 10 m³/s would otherwise stand 4 m deep in a manhole. Guessing the next inflow from the last two would have spared that state, but doubles the peak after a sudden start. As in SWMM, no other link may leave such a node.

**Cost.** Its flow is one step late.

**Tests.** `an_ideal_pump_or_a_dummy_link_passes_what_flows_in_and_no_more`.
