# One lost export kept every later save from the store

**Found by** a model testing the core. A stored flood changed its size, lost a node with its backup, went on from its store, and never stored again. `cancel` exited with 1.

**Causes.** A resharded save has a new number and the same tasks, yet `Run::set_record` took it to cover the exports since the old one. And an upload failed for want of any export that its save covered.

**Fix.** A committed save with as many tasks covers nothing new. An upload leaves out a part that is gone, or has been out of reach for the stall timeout. Its manifest lists that part as lost, so a later cluster names the file and gives the rest.
Leaving it out at once would let a short outage cost a file that the older stored save could still compute.

**Tests.** `a_resharded_save_has_the_tasks_of_no_more_parts` and `a_lost_part_keeps_no_save_from_the_store`.
