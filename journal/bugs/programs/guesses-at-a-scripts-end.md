# The guesses at a script's end were wrong

Found by models testing earlier fixes.

| how it showed | cause | test |
| --- | --- | --- |
| Statements before a thread's stop ran, and read an earlier run's results | The script went on as far as any statement that seemed to stop a thread | `test_no_statement_reads_earlier_results_for_a_threads_sake` |
| A `finally` missed `ok = True`, and cleaned up as after a failure | The flag stood behind skipped work | `test_a_finally_that_would_miss_its_flag_is_refused_before_the_flow` |
| A `finally` found a `SystemExit` in `sys.exc_info()` | Only `__exit__` had it hidden | `test_a_finally_finds_no_exception` |

**Fix.** [One rule](../../how-a-script-ends.md) replaces the guesses: which statements stop a thread, which flags to assign, and which errors mean missing results.

**Cost.** A script that removes a file between its flow and its thread's stop used to complete, and is now refused.
