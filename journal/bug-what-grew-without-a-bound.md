# Four things grew without a bound

Models that tested the runtime reported the first three, and the last was known. None changes a result.

**Rereading early parts: fixed.** At each save, `run` read through every copy of every early part, which is quadratic in a long flood. It now mends at once
the parts that lack a copy or whose copies differ in length, and reads about 256 MiB of the others in turn. The price is that rot in a large set of
parts is found some saves later. Test: `lost_copies_are_made_at_once_and_the_others_are_reread_in_turn`.

**The list of removed parts: fixed.** The registry names a removed run's parts until every member has been seen without them, so one machine that stayed off
kept them all. Removals now add none beyond 65,536. Machines that are up delete their copies at `rm` anyway, and one that returns deletes unlisted ones after
`--keep-files`. Test: `removed_parts_that_are_never_swept_stay_within_a_bound`.

**Interrupted reshards: [fixed later](bug-saves-piled-up.md).**

**What `--memory` leaves out: open.** The walk's window narrows by what `malloc` has handed out, so 600 tasks that each capture a mapping of 1 MiB pass 200 MiB.
Resident memory is no substitute: it includes the tiles, and most allocators keep what is freed, so waiting for the tasks would not show what they held.
A sender's packing history and a node's map chunks each take at most a quarter of `--memory` more. A receiver's history is chosen by its senders, so counting it could leave no room for a task
that fits today. We wrote no fix. Test: `known_issue_values_from_a_programs_own_allocator_stay_within_memory`.
