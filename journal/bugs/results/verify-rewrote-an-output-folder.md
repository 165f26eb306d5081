# `verify` rewrote an output folder

Partly superseded: [`verify` now throws away all that a program writes](../../checks-that-write-nothing.md), and puts nothing back.

**Found by** a model testing upkeep. A model reading the code added that a killed `verify` lost the copies of single files.

**Cause.** Folders were not copied, since they may be huge. The copies lay in a scratch folder, which the next command deletes.

**Fix.** In a folder, the files from the time of the run are kept. The first version took small older ones too, and a model testing it had another run's new results undone. Folders of results are now left out, and a version that is replaced is kept aside. The copies outlast a kill or a failure, and the command says where they are.

**Test.** `verify_leaves_an_output_folder_as_the_run_wrote_it` and `a_killed_verify_leaves_a_copy_of_the_runs_output`.
