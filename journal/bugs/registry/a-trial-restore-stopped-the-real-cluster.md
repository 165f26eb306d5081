# A trial restore stopped the real cluster

**Found by** a model testing clusters. An admin tried a backup on an isolated network, and submitted a run there. Her next `ps` stopped the real cluster for everybody.
It came with [witnesses](../../witnesses.md).

**Cause.** The copy took the clock's second as its term, so its work counted as later than all that the real cluster had. A first fix compared that term with the time at which the
real leader had started. That failed once the leader had restarted.

**Fix.** Voters that go on with no proven disk begin an *era*, which the high bits of their terms name. A client's word stops a registry only if that has itself been in the era
of the missing work. Otherwise that client alone is told, once. An agent's word always counts, since an agent talks to no copy.

| other option | why not |
| --- | --- |
| Call only a later era a copy's | A real cluster that is off during the trial, or reboots after it, has the later era |
| Stop only while a machine is silent | Her command may come while the workers still boot, and one dead machine would be enough |
| Let no client stop a registry | It is the only witness that can save the work of a silent voter, if the others are an image that is believed and a voter that lags |

**Cost.** Suppose that all voters reboot after their backup, confirm work, and are all put back. That is the trial's history exactly, so a client that alone knows of the work no longer stops the
registry. No voter of the backup has that work any more, so a stop could have saved it only on a later voter's disk.

**Test.** `a_trial_on_a_copy_of_a_cluster_does_not_stop_the_real_one`.
