# A sewer's series and heights were not checked

Found by models testing the sewers and damaged files. A stage of 9999 flooded the street, and one of the wrong year passed. So did an invert of -9999, and a first depth of 9999 in a manhole of 3 m.

**Cause.** The reader took any number under 1e12, and its series went past the checks of all others.

**Fix.** Each series goes through the code that checks tables, for markers, range, gaps and cover. Heights, sizes, flows and coefficients have ranges, and heights refuse markers. A first depth over its node's top is refused, as in SWMM. A conduit that falls further than its length is noted.

**Cost.** A dated inflow that stops while it flows, within the run, is now refused as it would be in a table. So is a hole in one, which turns away 3 of 282 public files until a point is added.

**Tests.** `a_sewers_series_are_checked_like_any_other` and `what_is_broken_or_not_implemented_is_refused_with_its_line`.
