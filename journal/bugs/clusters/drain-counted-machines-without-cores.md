# A drain counted machines without cores, and stopped a run's saves

**Found by** a model checking a cluster's record against its promises. One of two machines with cores was drained beside a voter with `--cores 0`. The drain never
returned, and the run saved no more.

**Cause.** The drain counted all working machines, but a running run's copies lie with its processes.

**Fix.** For a run that saves, draining a machine with cores counts only such machines. Other drains count as before.

**Test:** `a_drain_waits_while_too_few_machines_with_cores_would_be_left_for_a_runs_saves`.
