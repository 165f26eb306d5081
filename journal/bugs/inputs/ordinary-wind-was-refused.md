# Three usual forms of wind had no way in

**Found by** a model testing options, catalogues and coasts. They were a file for each variable, wind at two heights beside pressure, and bearings in tens of degrees. The printed advice was refused too.

**Cause.** All variables shared one list of files and one `select`, and the wind's units took no factor.

**Fix.** Each variable takes the files that have it, and the dimensions of `select` that it has. A file or a dimension that fits none is refused. A unit may start with a factor.

**Cost.** The command opens each file once more for each variable.

**Test.** `test_wind_may_have_a_file_for_each_variable_several_heights_and_bearings_in_tens`.
