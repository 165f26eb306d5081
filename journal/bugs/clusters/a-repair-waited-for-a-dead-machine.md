# Machines on notice went with the only copies of a save

**Found by** a model testing the core. 0.6.0 has it too.

**How it showed.** A run with `--copies 3` was on a pool of three, and one of three voters was down. The pool got SIGTERM, and exited within 2 s, saying that all was handed on. The two healthy voters had nothing of the run, so its saved work went with the pool.
With two copies it took one machine that stays, and any other that is down.

**Cause.** A move that would leave a run on too few machines waits a moment for one that has yet to dial, lest it redo work in a second move. A repair waited too. But a repair ends once no copy is being made, so it ended before its moves, and the leader let the machines go.

**Fix.** A repair runs no task, so it has no reason to wait, and doesn't.

**Test.** `a_repair_takes_the_save_off_machines_on_notice_although_too_few_stay_and_another_is_down`. The tester's script passes in its three forms.
