# `verify` passed a damaged report

**Found by** a model testing the operator's tools. One flipped bit in the key `checksums` let a damaged map pass.

**Cause.** The report's own checksum was never checked.

**Fix.** It is now.

**Test.** `a_damaged_report_does_not_switch_off_the_check_of_the_files`.
