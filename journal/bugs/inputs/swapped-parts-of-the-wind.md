# Swapped parts of the wind passed

**Found by** a model testing guards and bad input. A lake tilted by +31, +39 or +61 mm for -23, with the parts swapped, one named twice, or the speed as `east`.

**Cause.** Only a variable's unit was read.

**Fix.** The first of its `standard_name`, `long_name` and name that says what it is must agree with its key. Labels that say nothing known pass, since many files have no standard ones. `surface_air_pressure` is refused as `pressure`.

**Cost.** None.

**Test.** `test_a_variable_of_the_air_must_be_what_its_key_says`.
