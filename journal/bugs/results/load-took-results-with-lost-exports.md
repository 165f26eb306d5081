# `ll.load` took results with lost exports

Found by a model testing the clients.

A run had lost early exports, and exited with 1. `ll.load` opened it, and 21 of 60 maps had NaN.

**Cause.** It looked at the report's `status`, and not at its `error`.

**Fix.** It raises that error as `ll.flood.load` does, with the rest as `.result`.

**Cost.** None.

**Test.** `test_results_that_are_complete_only_in_part_raise_their_error`.
