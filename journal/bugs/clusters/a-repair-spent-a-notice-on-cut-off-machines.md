# A repair spent a notice on machines that were cut off

*Superseded in part by [probing-before-a-move](../../probing-before-a-move.md), which deals with what this page leaves open.*

**Found by** a model testing clusters.

**How it showed.** A pool got the default notice of 25 s. Its three successors reached the voters, but not the old pool. The repair that begins half way tried them one by one, for 6 s each, and never got to the three healthy voters. The saves went with the pool.

**Cause.** Machines without cores are a repair's last resort, and nothing tells it beforehand who can reach whom.

**Fix, in part.** Once a machine with cores has failed a repair, it turns to those without. The tester's pool now hands its save on after 20 s.

**Test.** `a_repair_that_meets_a_cut_off_machine_turns_to_those_without_cores`.

**What stays.** If the healthy machines have cores too, they look like the others, and their turn may come too late: `known_issue_a_repair_under_notice_gets_past_many_cut_off_machines_in_time`.
A full fix would have agents probe their links before a node is sent. That was not built.
