# A kept state that no report vouched for

Found by models testing the command and the known issues. A flood that was continued in place without `keep_state` left the older `state/` beside
its own report, and the next day's run went on from that and dropped a whole day's rain. With no readable report, flipped bits passed too.

**Cause.** `check_state` passed over whatever the report did not list, and over a missing report.

**Fix.** Every file of the state must be in a complete run's report, with its checksum. While a run continues in place, that report is in
`ledgerline-previous/`. No exception is needed for 0.1.0, which had no checksums and no kept states.

**Tests.** `a_state_that_no_complete_report_lists_is_refused` in crates/cli/tests/unchecked.rs, and the test after it for a stop in place.

**Cost.** `state/` must be copied with its `report.json`.
