# A run that was queued at the backup started from zero

**Found by** the model that wrote [the witnesses](../../witnesses.md), which took it for a case with no evidence.

**How it showed.** A run is queued when the voters are backed up. It then starts and saves. The voters are restored while its machines are down, and it starts from zero on others.

**Cause.** With no record, a run looks new, and a new run must not wait for machines that it never used. But mostly there is evidence. A queued run starts because another ends, and an end is confirmed work. So a witness stops the registry, and the admin gives that work up.
The registry then knew that it had gone back, and told no run.

**Fix.** The entry that gives work up now reaches the registry's state, which marks each unfinished run that has no record. Its coordinator starts in doubt, as if it had met one of its folders. The first record clears the mark, and carries the doubt on.

| other option | why not |
| --- | --- |
| Doubt queued runs after every reboot of all voters | After an ordinary power cut, one dead worker would stall the whole queue |
| Tell every agent of each run's start | A file on every machine for every run, and no help if those are restored too |
| Doubt the runs that have a record too | Their nodes and folders already vouch for it or expose it, and they would all restart |

**Tests.** `a_run_that_was_queued_at_the_backup_waits_for_its_saves_once_the_later_work_is_given_up`, on real agents, and `a_run_that_may_have_lost_its_record_waits_only_while_machines_are_out_of_sight`.

**Cost.** After work is given up, runs that were queued stall while a machine is down, until it returns or leaves the cluster.

**What stays.** If no witness is heard, [nothing can tell](../../witnesses.md#where-no-evidence-survives). That keeps its known issue.
