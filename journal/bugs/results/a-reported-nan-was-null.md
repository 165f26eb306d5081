# A reported NaN was `null`

Found by a model testing the clients. `ll_report` wrote NaN and both infinities as `null`.

**Cause.** JSON has no such numbers.

**Fix.** They are written as text that `float` and `strtod` read back. Python refuses them, but there a script can report text. C can't, and a refusal would fail a finished run for one figure.

**Test:** `test_a_reported_number_that_json_cannot_hold_becomes_text`.
