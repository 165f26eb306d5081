# A report counted fewer kernel runs than tasks

Found by a test that failed once on a busy machine: after a roll-back, a complete run of 3,000 tasks had `tasks_executed` below 3,000.

A node reports its counters ten times a second, and its cut can be later than its last report. If it was replaced just after the commit, the tasks
in between were neither counted nor run again. The coordinator now raises a node's counters to its acknowledgement at each commit.

Test: `saved_tasks_count_as_executed_although_their_node_is_lost_before_its_next_status`. Results were never affected.
