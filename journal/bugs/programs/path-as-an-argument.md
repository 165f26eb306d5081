# A path as a task's argument failed on a cluster

**Found by** three models, testing the Python client, the engine and a cluster's record. A script that gave an input's absolute path to a kernel failed under `submit` with "the nodes walk different lists",
or completed on one machine and then failed `verify`.

**Cause.** Each machine lays the run's files out in a folder of its own. That was taken out of variables' digests, and not out of arguments' hashes.

**Fix.** Text is hashed without it. A pickled argument that may hold it is hashed as a copy with the submitter's paths. The kernel still gets the machine's.

Cutting the folder out of the pickle's bytes does not work: lengths come before the text, and a `Path` is pickled part by part.

**Test:** `test_a_submitted_script_may_give_its_kernel_an_inputs_absolute_path`. **Cost:** on a cluster, a search of each pickled argument, and two more picklings if it matches.
**What is left:** paths in a NumPy array of text, or in a set, whose order depends on them. Those runs fail as before.
