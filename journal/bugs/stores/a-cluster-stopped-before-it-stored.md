# A cluster stopped before it had stored or handed over its work

A model testing the operator's tools found three ways.

| how it showed | cause | fix |
| --- | --- | --- |
| With SIGTERM to the voters 0.3 s before the workers, nothing was stored | Idle voters let each other go at once | Voters that take the registry with them have every run's save stored. While runs are under way they stay for half of their notice, and then have the latest stored |
| The manual's `sbatch` line stored nothing under `proctrack/pgid` | Slurm killed the launcher, and a closed pipe meant "stop at once" | Stopping at once is an order of its own, and a closed pipe is a notice |
| A job's end deleted complete results | The launcher dropped its wind-up, and idle agents left within a second | Agents under Slurm stay until the results are fetched or their notice is up. If the launcher is dead, the task on its machine fetches them |

SIGTERM to `cluster up` killed its agents too. It now passes the notice on.

Adding `exec` to the manual's line would have spared the launcher, but not in users' own batch scripts. Stopping all runs when the voters go would have made each restart of a head node a stop of all work.

The first version left every agent waiting for leave to go, since a channel that only one branch moved was not dropped in the other. The tests of notices hung at once.

**Cost.** The last voters take up to half of their notice to stop while runs are under way. Results that take longer than the notice to fetch are still lost with the job, unless they have a store. `proctrack/cgroup` was not tried.

**Tests.** `a_voter_that_gets_its_notice_first_stores_the_save_and_stays_for_the_last_one`, `the_end_of_a_job_costs_neither_complete_results_nor_a_save_that_has_a_store` and `sigterm_to_cluster_up_is_a_notice_for_its_agents`.
