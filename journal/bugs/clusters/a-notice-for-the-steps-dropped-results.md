# A notice that missed the launcher dropped a Slurm job's results

**Found by** a model testing the operator's tools. Preemption and `scancel --signal=TERM` signal only a job's steps. The agents waited 25 s and went, and the launcher said "all agents have ended". A SIGHUP stopped it at once.

**Cause.** Only the launcher winds up, and it did so only for its own SIGTERM.

**Fix.** A task prints a line when it gets SIGTERM. The launcher takes that from most tasks as its own notice, and a SIGHUP too. However it ends, it keeps [the spare copies](results-waited-for-a-jobs-end.md).

**Test.** `results_outlast_a_sigterm_for_the_steps_alone_and_a_hang_up`.
