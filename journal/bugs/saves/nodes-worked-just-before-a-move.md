# Nodes began work just before they were moved

**Found by** the simulator, with the focus on notices. The answer was right, but 18 tasks ran for 16.

**Cause.** A notice left the run one machine. Another came up before the moved nodes had started. The move to it had to wait for the save's
copies, and the nodes computed meanwhile. A run on too few machines can't make a last save, so that work was redone.

**Fix.** While the run has too few machines, and another is up or has yet to dial a new leader, nodes start paused. The move takes those
that have no unsaved work. The pause ends with the move, when the machine is no longer expected, or after as long as a drain waits for its save.

**Other options.** A last save on one machine would delete the save before it, which has more copies. A move before the copies are made could
take a part's only copy out of reach. Holding back the order to start would also hold back the copies.

**What is left.** If the other machine comes up only after the nodes have started, the move still costs their unsaved work. The run can't
know that a machine will come, so it computes. The simulator counts a machine that is switched off as somewhere to go, and so reports this as
work redone despite notice. Of 50,000 seeds with this focus, 7 failed before the fix, and 5 still do, all in this way.

**Tests.** `nodes_that_start_on_too_few_machines_run_no_task_before_they_are_spread` and
`they_go_on_if_the_machine_never_dials_or_the_copies_take_long`.
