# A cut-off pair ran for ever, or was called a full disk

**Who found it.** A model testing lasting partitions.

**How it showed.** An owner and its backup reached the registry, and no other worker. The run showed `running` for 40 stall time-outs with no task done. With three nodes it
failed with exit code 1, and said to free some space.

**Cause.** One policy moved a cut-off node away. Its save was then out of reach, so another moved it back, and each restart cleared the stall's clock. Saves that could
not reach a backup ended in the branch for full disks.

**Fix.** Moves are counted until a task gets further than ever before. After one in vain, the run shows as stalled whenever nodes are cut off. After `--stall-timeout` of them, and
at least three, it stops moving, and the ordinary stall runs to its end. Saves that can't reach a backup stop the run with exit code 3, the owner's tiles and both machines.

**What we did not do.** One clock from the first cut until progress would stop sooner. But after a roll-back a run can redo work for minutes, and a second, short outage would
then end it at once. Bounding the moves gives every outage a whole time-out. The cost is that a hopeless run takes about two time-outs to stop.

**Tests.** `a_partition_that_no_move_mends_stalls_the_run_and_then_stops_it` and `saves_that_never_reach_a_backup_stop_the_run_with_names_and_blame_no_disk`.
`separate_partitions_do_not_add_up_to_a_stop` guards the other side.
