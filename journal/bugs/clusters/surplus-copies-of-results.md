# Surplus copies of results stayed until `rm`

Found by a model testing the cluster as its operator. After six machines were drained and undrained in turn, twice, the 2 parts of a result had 6
copies, not 4. It cost only disk space.

**Cause.** A drain or an outage makes a new copy, and the old one counts again when its machine returns. The leader deleted only files that nothing needs.

**Fix.** The leader has the first `--copies` working holders read the file through, confirms that it leads and that nothing has changed, and deletes it on the
other working ones. Every leader ranks machines alike, so two can't each delete the copy that the other relies on. Only complete runs' files are shed,
since the early parts of others must stay beside their saves.

The request that makes copies would not do as the check. It reads through the page cache, where a copy that has rotted on the disk still looks sound.

**Tests.** `a_drain_that_is_undone_leaves_no_surplus_copy_of_results` was an expected failure. Without the reading,
`the_only_sound_copy_of_three_is_not_taken_for_surplus` loses the results. No test has two leaders shed at once, or rot that the page cache hides.
