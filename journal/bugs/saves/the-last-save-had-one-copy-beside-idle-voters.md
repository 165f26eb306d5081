# The last save had one copy beside three idle voters

A model testing copies found it. Two of three workers got notice. The run went on with one copy of its save, beside three voters without cores that had room. One crash then took all saved work.

**Cause.** A live run's copies lay only with its processes, and none was put on a machine without cores.

**Fix.** The run gets [a reserve](../../nothing-waits-for-one-machine.md#reserves) on a voter, before the machines on notice may go. It also goes on saving.

**Cost.** Voters' disks and links then carry the run's saves. One that is full is left, and the run computes on as before.

**Tests.** `a_voter_without_cores_keeps_the_saves_of_the_last_worker` and `a_machine_without_cores_runs_no_task_but_holds_copies_while_no_other_can`. The latter had asserted the bug.
