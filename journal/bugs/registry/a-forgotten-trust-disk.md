# A forgotten `--trust-disk` defeated the anchor

**Found by** a model testing the operator's tools. The option stayed in one machine's options after a power cut. At a later restore the registry gave a confirmed run up with no question, and reused its number.

**Cause.** The option held at every start, and for as long as the agent ran.

**Fix.** It holds for one incident. In the running agent it ends when the registry confirms new work, after which nothing earlier can stop it. Once the agent has had a leader, it notes the option as spent.
A start without the option deletes the note.

One note is in the folder, which covers backups from after the incident. The other is beside the credentials, which covers older backups and emptied disks.

| option | why not |
| --- | --- |
| The option names the wait that it ends | It needs no note, but breaks every script and runbook, and `cluster up` has no wait to name yet |
| It is spent only where it has decided something | The admin is told to give it to several agents, and those that did not need it would stay armed |
| It ends with the first leader | A restored registry often elects one before a witness stops it |

**Cost.** To use it at two starts in a row, the admin starts the agent once without it in between. The waiting agent says so.

**Left.** Under the systemd unit the credentials' folder is not writable. A backup from before the option was added then has no note.

**Test.** `a_trust_disk_that_is_left_among_the_options_gives_no_later_work_up`. Three older tests left the option standing, and now give it at the restore only.
