# A damaged report named no file

Found by a model testing the guards.

An empty, cut or foreign `report.json` gave `JSONDecodeError`, `KeyError` or `TypeError`. A changed digit passed.

**Cause.** Python parsed it with no check.

**Fix.** One function reads it, checks the report's own checksum, and names the file.

**Cost.** A report that was edited by hand is refused.

**Test.** `test_a_report`.
