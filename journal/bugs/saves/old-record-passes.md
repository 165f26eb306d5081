# An old record passed for the true one

Known from [old-records](../../old-records.md). Nodes on a machine that was given up agree with a record from before that. A leader with that record took
them over, and its first commit deleted the later saves.

The remedy proposed there was to search all folders whenever a new leader restarts a node, which makes each loss of the leader's machine a
roll-back. But the later saves can only be in the record's folders, which a restart lists anyway, or in others, which the agents list when they
connect. So the search is needed only if some machine has a folder that the record doesn't name. That also covers a take-over with no restart.

Test: `nodes_that_were_given_up_do_not_vouch_for_an_old_record_beside_a_folder_that_it_does_not_name`. A change of leader between a move and the
next commit costs a roll-back.

I did not let incarnations leap. An old record can still give one out twice, but the leader sees that when it meets the other process's machine, and
begins a new epoch. Users read an incarnation as a count of restarts.
