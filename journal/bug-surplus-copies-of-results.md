# Surplus copies of results stay until `rm`

Found by a model testing the cluster as its operator. After six machines were drained and undrained in turn, twice, the 2 parts of a result had 6
copies, not 4. It is open, and costs only disk space.

**Cause.** A drain or an outage makes a new copy, and the old one counts again when its machine returns. The leader (`files.rs`) deletes only files that
nothing needs.

**What a fix needs.** A copy may go only once the others have been checked, and two leaders must not each delete a different one. A mistake there
would lose results.

**Test.** `known_issue_a_drain_that_is_undone_leaves_no_surplus_copy_of_results` in crates/cli/tests/standing/surplus.rs.
