# A flood mark was compared with the dry start

**Found by** a model testing options, catalogues and coasts. With `observed = 101.5`, `peak_error` was -1.50 m for +0.10.

**Cause.** A number became a series with one point, at time 0.

**Fix.** A number is a peak with no time. It is compared with the greatest reading, and the figures that need times are empty.

**Cost.** None.

**Test.** `test_a_flood_mark_is_compared_with_the_peak`.
