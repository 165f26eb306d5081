# A run went back although one machine might have had its save

**Found by** the simulator, which then excused it. 0.6.0 admitted it as a limit.

**How it showed.** A run's record is lost or old. One copy of a part of its newest save is destroyed, and the other is on a machine that is down. The run went on from an older save, or from zero.

**Cause.** The search waited only while as many machines were away as a part has copies. That takes every machine in reach to have all that it ever had.

| option | |
| --- | --- |
| Have an emptied disk say how young it is | Misses a disk that is put back from a backup, which is how the record became old |
| Wait for any one machine, whenever the record is in doubt | Built first. Two stories failed: in each, one of two lost machines returns with the whole save, and the run must go on |
| **Wait for one machine if another copy may have been destroyed** | Chosen |

**Fix.** `Folders::may_miss_a_part` also counts the machines that have no folder of the run, since they may have been emptied. One machine is enough too if a later save in sight lacks a part, or can't be restored.
A record that is not in doubt is treated as before.

**Tests.** The simulator's excuse is gone. Without the fix, one of the first 10,000 seeds with `--focus registry` then fails. Its admin now has destroyed machines leave when the run asks for that, so those runs must still complete. The stories are
`without_its_record_a_run_waits_for_the_one_machine_beside_an_emptied_one_until_it_returns_or_leaves`, `without_its_record_a_run_waits_for_one_machine_if_a_later_save_lacks_a_part` and
`a_record_from_before_the_first_save_is_not_believed_while_one_machine_is_emptied_and_its_partner_is_away`.

**Cost.** A machine that the run never used looks like an emptied one. So on a cluster with idle machines, a run whose record has proved old waits for a single dead machine, where it used to wait for two. The stall names it, and `cluster leave` ends the wait.

**What stays** is the limit that the coordinator's README states: if nothing in reach has a trace of the later save, an old record can't be told from a true one.
