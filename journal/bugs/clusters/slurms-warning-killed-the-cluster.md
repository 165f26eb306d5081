# Slurm's warning killed the cluster

**Found by** a model testing the operator's tools. Many job templates have `--signal=USR1@60`. That ended every task, agent and node at once, so no save reached the store.

**Cause.** Slurm sends the signal to each process of each step, and its default action is to end the process.

**Fix.** A task ignores SIGUSR1 and SIGUSR2, and so does all that it starts. The runs go on until the SIGTERM at the job's end gives them notice.
Taking the warning for a notice would stop runs that could still complete, and the nodes would die of it all the same.

**Cost.** Under Slurm, a program that wants either signal must install a handler for it.

**Test.** `slurms_warning_of_a_jobs_end_harms_no_run`.
