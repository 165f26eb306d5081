# A new leader counted no copy as missing

Found by a model that checked clients' records against the promises. A node was restoring a large save when the leader changed. The count
fell to 0, the operator took the backup's machine, and the save was lost.

A coordinator started each inherited node as whole, and marked it short only once it had restored. Now it starts as short, until the node has
answered this leader's order to copy. A part also counts while any of its machines is unheard, or any of its processes is not running. That last
case was new with keepers, which have no part of their own to be short of.

Tests: `a_new_leader_counts_every_part_as_short_until_its_node_has_proved_its_copies` and `a_part_is_short_from_the_moment_that_its_keeper_dies`.
The count is above 0 for a moment after each election.
