# `verify` put back another run's file

Superseded by [checks-that-write-nothing](../../checks-that-write-nothing.md).

**Found by** a model testing programs. Two cases shared an output folder. Case b ran again while case a was verified, and `verify` then gave b's summary its old bytes.

**Cause.** The verified program writes its outputs again, so `verify` put back each file of the folder that dated from the run and had changed. Nothing says who changed a file.

**Fix.** The program now sees each output folder through an overlay, in a mount namespace of its own. Its writes go to a scratch folder, so nothing has to be put back.

**What stays.** Some systems forbid namespaces, and a program can't rename or link a file into an overlay. If the overlay can't be had or the program fails on it, it runs on the real folders, and the old rule applies. The newer file is then kept in
`TMPDIR`. Putting nothing back there would spoil the run's own logs at every `verify`, which is far more common.

**Cost.** A program that has output folders and fails is run twice.

**Tests.** `verify_leaves_what_another_run_writes_in_a_shared_output_folder`, and `known_issue_verify_leaves_another_runs_file_without_an_overlay`.
`verify_puts_nothing_back_over_another_runs_results_or_an_old_file_in_an_output_folder` had the program itself stand in for the other run, and now has another process write.
