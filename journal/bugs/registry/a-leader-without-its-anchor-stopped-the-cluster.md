# A leader that alone lacked the anchor stopped the cluster

**Found by** a model testing the operator's tools. The mount failed on the leader only. For 90 s no command worked, beside two voters that had it.

**Cause.** Only a new leader made way for that. A sitting one tried for ever.

**Fix.** After 5 s of trouble the leader has the other voters read and write the anchor. If one can, and its own next try fails too, it steps down. The script's run completed after 13 s.
Stepping down without asking would leave no leader when the anchor is away for all, and so no repairs and no `cluster status`.

**Test.** `a_leader_that_alone_loses_the_anchors_mount_makes_way`.
