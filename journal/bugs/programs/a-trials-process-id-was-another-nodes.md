# A trial's process id was another node's

*Superseded by [confined trials](../../confined-trials.md). A trial now has a process id of its own.*

Found by a model testing the clients. A kernel named its scratch file by `os.getpid()`. A member got another member's input with exit code 0, or the run was refused.

**Cause.** To see whether a kernel depends on its process id, a trial gave it the next number. That was often the next node's, whose file it then overwrote.

**Fix.** The trial gives the id of an idle thread of its own process. No other process can have that. A number above all ids would have been as safe, but a kernel that prints its memory from `/proc` would then be refused.

**Test:** `test_a_trials_process_id_is_no_other_processes`.
