# A run kept the number of machines that the cluster had at its start

**Found by** a model that checked a record of clients' requests. A run with `--copies 3` that began between a `leave` and the replacement's joining saved on two machines for ever, and two
losses of five took it. One that began before the `leave` never saved again. Both came with [the rule for a save's machines](../saves/saves-on-one-machine.md).

**Cause.** The leader worked the number out once, when it made the coordinator.

**Fix.** It tells the coordinator every second, and before any machine comes up. On a change, keepers are added and all backups are chosen again, as under a new leader.

The simulator got that as a fault, and broke my first two tries in 81 and 83 of 20,000 seeds. I had put off new keepers once all tasks were done, though the choice of backups counts on them. And fewer machines
changed no backups, so a commit removed a keeper that others still named. Then it found that a new keeper missed the last probe, which hung the collection.

The test met one more: `leave` within the time-out of a machine's death took it for alive, and waited for ever for a third copy. It now waits to learn whether the machine is lost.

**Test.** `a_run_with_three_copies_follows_the_cluster_down_to_two_machines_and_back`.
