# A stale voter unseated a restored cluster

**Found by** a model testing the fixes to the registry. Three voters were restored from before the cluster grew to five, and confirmed an `rm`. One later voter booted, and all three gave their log up and waited for the other.

**Cause.** Only four kinds of edit counted as confirmed work, and only once a member had applied them. After a restart, every entry counted.

**Fix.** Every edit that a command waits for counts, and the log itself says which it has. So a follower can't give way just after a commit, and an image that has only restarted does give way.
A restored cluster that has confirmed nothing still stops for a later voter, which knows of work that it lacks.

Three more faults of the same rule went with it:

- An image that had confirmed work stayed in charge, and hid the true runs. Now it stops and keeps its log, unless it has most of the later voters.
- If the image had changed its voters, and the true voters had rebooted since, the true log counted as the idle branch and was overwritten. Now the branch is the one whose own change came later.
- With four of five disks gone, one `--trust-disk` was not enough. The other empty disks now follow the one that has the admin's word.

**Tests.** `a_restored_cluster_that_has_removed_a_run_keeps_its_leader_when_a_later_voter_boots`, and `images.rs`. There the branch commits an entry again, against a longer true log, and
`an_image_that_has_confirmed_work_alone_hides_nothing_and_both_logs_survive` goes on from each log in turn.

**Cost.** A command is decoded once more on each voter.
