# A drain bounced a node off a machine that was cut off

*Superseded in part by [probing-before-a-move](../../probing-before-a-move.md), which deals with what this page leaves open.*

**Found by** a model testing the core. 0.6.0 has it too.

**How it showed.** An idle machine reached the leader, but not the run's machines. A drain sent a node there, which heard no holder of its save, went back to its old folder, and was sent there again, every 6 s.
No task got further and no time-out came, though a healthy machine was idle. A repair did the same, so a pool on notice took a run's only saves with it. Moves to a new zone or to free cores froze a healthy run in the same way.

**Cause.** The search of old folders undid the move, and nothing noted that the move had failed.

**Fix.** A machine is avoided when a node leaves it for an old folder after meeting silence there: for 10 s, and twice as long each time. If no other machine is left, the run goes on meanwhile where it was.
A repair never avoids its last machine, since the silence may have been the holder's.

The first form avoided it for ten minutes, like a full disk. A model testing clusters saw that a passing outage would then rule out all successors of a pool for longer than any notice.

**Tests.** `a_drained_node_is_not_sent_again_to_a_machine_on_which_it_heard_nobody`, and `a_drain_tries_machines_that_were_cut_off_again_after_growing_pauses`.

**Cost.** While a machine stays cut off, each new try stalls the run for about 6 s. A run that can't save without that machine also redoes its unsaved work.

**Many machines.** With six cut-off machines, the first one's 10 s were over before the last was tried. A model saw a run stand still for 137 to 174 s, against 56 s with the first form.
The pause now doubles with the troubles of all machines, up to ten minutes. See `many_cut_off_machines_are_not_tried_round_and_round`. That script then took 99 s on a debug build, which it still counts as a failure. The rest is a known issue.
