# The "wettest member" was not the wettest

Found by a model using the page. A complete ensemble named a member with 422,400 m³ over one with 1,536,000. If the last member failed, its volumes stayed as the run's.

Only running members were compared, so the last one to end always won. The name and the volumes now come from the running members and the wettest solved one.
A member that fails drops out. The map and the gauges still follow the wettest running member, and name it: a solved member's tiles are gone, and
holding its picture would freeze the page for the rest of a long ensemble.

**Test:** `the_wettest_member_may_be_one_that_has_ended`.
