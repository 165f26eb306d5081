# Emptied seeds can found a second cluster beside the first one's machines

Superseded by [founding-is-an-act](../../founding-is-an-act.md) and [anchor](../../anchor.md). The tests that it names have gone.

**Found by** a model testing clusters. The founder and all agents of `--join` were emptied, and started with the others. `ps` showed no runs.

**Cause.** The founder asks `--join` and whoever has called it. If all of those are empty, it sees exactly what it saw at the first founding. A longer wait only
narrows that, since the other machines may be off for any time.

**Nothing is lost.** The other machines remember their cluster, and the new leader refuses them before it hears what they hold.
`a_cluster_that_is_founded_by_mistake_takes_nothing_from_the_machines_of_the_first` submits and removes a run of the same number in the new cluster, and then fetches the first one's.

**It stays,** like three other cases in which a member's whole state is one that it once rightly had, and all who know better are silent. No rule can tell the two apart.

| case | test |
| --- | --- |
| this one | `known_issue_an_emptied_founder_that_nobody_answers_shows_no_empty_cluster` |
| a voter is put back with its memory | `known_issue_a_voter_that_is_put_back_with_its_memory_loses_nothing` |
| `--trust-disk` is given for an old image | `known_issue_an_old_image_that_is_vouched_for_loses_nothing` |
| a former sole voter is put back | `known_issue_a_restored_sole_voter_that_nobody_answers_loses_nothing` |
