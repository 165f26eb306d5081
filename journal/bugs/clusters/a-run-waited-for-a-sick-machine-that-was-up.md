# A run waited for a sick machine that was up

**Found by** a model running a campaign. A run with `--workers 4` fitted only on a machine with a slow disk. It stayed queued, and `ps` said that too few of the four machines were up.

**Cause.** Sick machines were used only for runs whose size was fixed. **Fix.** They are used whenever a waiting run could start in no size without them.

**Test.** `a_run_whose_workers_fit_only_on_a_sick_machine_starts_there`.
