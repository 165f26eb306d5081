# A trial wrote to the user's file and pipe

Found by a model testing users' programs. A file that a helper got as `/dev/fd/N` ended with step 0's bytes, and a named pipe got 13 lines for 3.

**Cause.** `/dev/fd` leads to the mount on which a file was opened, outside the view. And a read-only mount stops no write to a pipe.

**Fix.** Landlock denies all writes outside the overlays. My first version missed a pipe on a mount inside a covered folder, so those mounts are covered too. A trial can still read from a pipe outside them.

**Cost.** Without Landlock, a kernel that writes files gets no trial.

**Test:** `test_a_trial_writes_to_no_large_open_file_by_its_descriptors_name` and `test_a_trial_writes_to_no_named_pipe`.
