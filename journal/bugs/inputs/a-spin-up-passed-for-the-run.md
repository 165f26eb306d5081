# A spin-up passed for the run

Found by a model following up the journal's admissions. A wrapper's main program failed on its settings, behind `| tee`. The spin-up's results replaced the earlier ones, with exit code 0.

**Cause.** A program left its first trace when it opened its flow.

**Fix.** A program that has loaded the library, in any language, now leaves a mark if it exits with an error, and a later flow takes that away. My first version made the mark at loading, to catch crashes too.
A model that tested it showed that this failed sound runs, whose last step had a pool or used `exec`, and that it missed a driver which fails after its child's flow.
Having the user state the number of flows would help only those who know of the trap. A program that is killed, or fails before it loads the library, is still unseen. A last step that imports `ledgerline` to plot, and fails behind a pipe, now fails the run.

**Tests.** `test_a_script_that_fails_before_its_flow_fails_its_wrappers_run_even_behind_a_pipe`, and a new case of `earlier_results_outlast_a_sequential_run_that_fails_after_its_first_flows`.
