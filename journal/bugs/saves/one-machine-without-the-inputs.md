# One machine that could not reach the inputs failed the run

**Who found it.** A model testing partial partitions.

**How it showed.** One worker reached the leader, and not the holders of a task list. The run sat in `starting`, failed, and said to send its files again. So did every `resume`.

**Cause.** An agent that gave up on a file always failed the run.

**Fix.** If the leader says that machines which are up hold the file, the agent blames its own machine, and the node moves. That still takes `--stall-timeout`, in which the run shows no error.
An agent keeps the outcome of its preparation, so giving up sooner would turn a short outage into a failure for a run with nowhere to move.

**Test.** The project has none yet. The finder's script, which needs the list to lie on two other workers by chance, now completes.
