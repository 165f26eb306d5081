# Ebb flows of -77, -88 and -99 were dropped as markers

**Found by** a model testing options, catalogues and coasts. Of 25 observations 19 counted, and the mean error was -27.8 m³/s for 0. An observation in full-width digits was dropped too.

**Cause.** Any negative marker was missing, which is right only where values can't be negative.

**Fix.** A negative marker is missing if it is beyond twice the least other value, or leaps from its neighbours, as a positive one does. For inflows and rain the least is 0, so nothing changes. A cell with digits of any script is refused, like `1.5*`.

**Cost.** None. `fit.csv` counts the observations that were used, and no note lists the others.

**Test.** `test_ebb_flows_are_no_markers_unless_they_leap`.
