# Our own files changed input folders

**Found by** a model testing the operator's tools. With the home folder as an input, a repeated `--token` was another job, and a store could never be resumed. Under Slurm, one run's spare
copy failed the next run, which shared the job's folder. Neither happened with 0.6.0.

**Cause.** A client's [confirmation](../../witnesses.md) and the spare copies are written into the user's folders unasked, and were listed as parts of them.

**Fix.** A listing passes over both by name, as it does over `__pycache__`. The spare folder is made before the job's command starts, and is hidden: a model testing this fix found that `for d in */` took it for a scenario.
We did not make them outputs of the job: another command, or another job in the same folder, writes them too.

**Cost.** In a folder that has such an entry, a file that comes and goes between two checks is not noticed, as beside an output.

**Tests.** `what_a_client_remembers_is_no_part_of_a_home_that_is_an_input` and `a_spare_copy_is_no_part_of_an_input_folder`.
