# A drain gave the votes to dead machines

**Found by** models testing the operator's tools and the registry.

| what showed | cause |
| --- | --- |
| With two of five voters dead, a drain made the leader and those two the voters. No command was answered again | A voter that was down for under `--replace-voter` ranked with those that were up |
| A spare with a full disk was offered a lost voter's vote for ever | A failed change left no trace |
| Two drains at once left one machine | Each was checked before the other's commit |

**Fix.** A change of voters commits only with a majority of the new ones and can't be taken back, so none is proposed unless most of them answer. Machines that are
silent, full or have just failed rank last. Changes of a machine's standing take turns.

The tests are `a_drain_while_two_of_five_voters_are_dead_leaves_a_majority_that_is_up`, `no_voters_are_proposed_unless_most_of_them_answer` and
`votes_go_to_an_odd_number_of_machines_that_are_up`. The two drains have no test in the project: the finder's script passes.

**Cost.** Such a drain waits, and says that it waits for the vote.
