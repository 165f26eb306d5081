# Printed lines repeat or go missing after a resume

Found by a model testing what the cluster records. Both are open, and neither changes a result.

A restarted node 0 prints its walk's lines again but skips those of saved kernels, so `Once` matches lines by their text.

- The leader fills `Once` from the run's log, which has only the last 256 KiB. Older lines pass for new, and are shown again out of order.
- If kernels print equal lines, those of later tasks pass for those of the saved ones, and are dropped.

**What a fix needs.** Lines reach the host through one pipe, with nothing to say who printed them. They would have to carry their place in the list,
and the registry would have to keep the last place shown. That changes a wire format and a disk format.

**Tests.** `known_issue_a_long_log_stays_in_order_through_a_resume` and `known_issue_equal_lines_of_kernels_are_all_shown_after_a_resume`, in
crates/cli/tests/standing/printed.rs.
