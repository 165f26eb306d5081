# A continued sub-grid run lost its speeds

Found by a model testing [the new maps of sub-grid maxima](a-subgrid-hazard-fell-as-the-run-went-on.md), before any release had them. 0.7.0 kept a flood with `maps = ["max_speed"]`.
After 10 s more, a quarter of the wet pixels had lost four fifths of their greatest speed. A further run could then ask for `max_hazard`, and got 0.11 m²/s for 3.01.

**The cause.** Each of those maps is now drawn from the records of both. That state had one, so the other began blank, after the flood's peak. It was drawn from and kept as if it were whole.

**The fix.** A run that goes on with a state's maxima keeps no record that the state lacks. Its map is drawn at the greatest depth alone, as 0.7.0 drew it, and a later request for the other map is refused.
Filling the missing record with a bound would have mended the first map, but left a false record in the next state.

**The cost.** Such a flood gets the better drawing only once `maxima_from_s` starts its maxima afresh.

**The test** is `test_a_state_of_0_7_0_with_speeds_and_no_hazards_keeps_its_speeds`, on a state that 0.7.0 made.
