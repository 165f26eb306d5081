# A drain bounced a node off a machine that was cut off

**Found by** a model testing the core. 0.6.0 has it too.

**How it showed.** An idle machine reached the leader, but not the run's machines. A drain sent a node there, which heard no holder of its save, went back to its old folder, and was sent there again, every 6 s.
No task got further and no time-out came, though a healthy machine was idle. A repair did the same, so a pool on notice took a run's only saves with it. Moves to a new zone or to free cores froze a healthy run in the same way.

**Cause.** The search of old folders undid the move, and nothing noted that the move had failed.

**Fix.** A machine is avoided when a node leaves it for an old folder after meeting silence there. If no other machine is left, the run goes on where it was, and the drain waits. A repair never avoids its last machine, since the silence may have been the holder's.

**Test.** `a_drained_node_is_not_sent_again_to_a_machine_on_which_it_heard_nobody`.

**Cost.** If the holder was at fault, a healthy machine is the last choice for ten minutes. A run that can't save without that machine tries it again after 10 s, 20 s and so on, as it does a full disk, and each try costs unsaved work.
