# A layer's stated feet were read as metres

**Found by** a model testing the clients and connectors. A levee whose vertical system is in feet was never topped: 80,579 m³ for 161,603.

**Cause.** All three readers kept only the horizontal system.

**Fix.** They keep the unit of heights too. It holds for the points' heights unless the scenario gives one. An attribute need not be in it, so there the unit is asked for.

**Cost.** None. A layer's vertical datum is still not compared with the terrain's.

**Test.** `test_a_layer_that_states_feet_is_believed_for_its_points_and_asked_about_its_attributes`.
