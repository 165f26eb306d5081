# 30,000 inputs did not fit in a submission

**Found by** a model testing the operator's tools. The limit is 50,000 files, yet `submit` said that the cluster did not answer.

**Cause.** A request had at most 4 MiB, and the agent closed the link on a larger one.

**Fix.** It has 32 MiB, which is enough for 50,000 paths of about 250 bytes. The client refuses a longer list by itself, and says why. Only a client with credentials can send one.

**Tests.** `a_submission_of_30_000_files_with_ordinary_paths_fits_in_a_request`, and `a_list_of_inputs_of_over_4_mib_is_submitted` on a real cluster.
