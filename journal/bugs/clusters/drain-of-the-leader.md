# A drain of the leader restarted all nodes

**Found by** a model that checked a cluster's record of requests. Each run with a node on that machine lost all its unsaved work. 0.4.0 does not have it.

**Cause.** The drain moved the node and the vote at once. The node's old folder stays until the next commit, and the new leader took it for a sign of [an old record](../../old-records.md).

**Fix.** The record names the folders that its nodes have left. A later record could have sent a node back to one, so they pass only if a node that has not moved still runs, and every machine is heard from within 10 s. Had that node been given up,
some machine would show its other folder. And a draining leader leaves the moves to its successor, unless none comes within `--silence`, since a change of leader in the middle of a move [can cost a roll-back](../saves/rot-on-a-lost-machine.md) too.

**Tests.** `a_folder_that_the_record_knows_to_be_left_restarts_nobody_unless_a_machine_is_out_of_sight` and `a_drain_of_the_leader_restarts_only_its_own_node`. 130,000 seeds with `--focus registry` pass.

**With a machine out of reach,** an election between a move and the next save still restarted all nodes. The new leader saw just what it would see with an old record whose successor had sent the node back to that folder, and the other nodes to
the missing machine. We first thought that agents would have to report which saves each folder holds. Less is enough: an agent remembers the last process that it started in each folder. Under a later record, the node would have come back as a later
incarnation. So a left folder whose last process is earlier than the record's says nothing against the record. After the agent's own restart the older rule applies.
The test is `an_election_after_a_move_restarts_no_other_node_while_a_machine_is_down`, and 20,000 seeds with `--focus registry` pass.

A save that commits within those 10 s ends the doubt with no restart. By our reading, the record could be old in that case too, and the run would then redo the later saves' work. We did not
hold saves back, since that would make the restart certain in the far commoner case of a true record.
