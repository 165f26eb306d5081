# A mapped input in memory was changed and changed back

**Found by** a model testing the command. One step read another number, and the exit code was 0.

**Cause.** [Linux keeps no trace of such a write](bug-input-swapped-and-swapped-back.md).

**Fix.** If a process has the file mapped for writing as `run` starts, the supervisor mounts a checked copy over it, in a namespace of the program's own. So a fixed path works too.

**Still open.** A mapping that is made later or by another user, a file in an input folder, `--shared`, and systems that forbid namespaces. Copying always would close the first. But where `/tmp` is a tmpfs, ordinary runs would then all be in a user namespace, in which `sudo` and other setuid helpers fail.

**Test.** `a_write_through_an_old_mapping_in_memory_that_is_undone_changes_no_result`.
