# A mapped input in memory was changed and changed back

Superseded by [checks-that-write-nothing](../../checks-that-write-nothing.md).

**Found by** a model testing the command. One step read another number, and the exit code was 0.

**Cause.** [Linux keeps no trace of such a write](input-swapped-and-swapped-back.md).

**Fix.** If a process has the file mapped for writing as `run` starts, the supervisor mounts a checked copy over it, in a namespace of the program's own. So a fixed path works too.

**Still open.** A mapping that is made later or by another user, a file in an input folder, `--shared`, and systems that forbid namespaces. Copying always would close the first. But where `/tmp` is a tmpfs, ordinary runs would then all be in a user namespace, in which `sudo` and other setuid helpers fail.

**Test.** `a_write_through_an_old_mapping_in_memory_that_is_undone_changes_no_result`.

## Copying always

I built that, and took it out. A write through a mapping that was made during the run no longer reached the program, which read 1 where it had read 2.

But a correct script that opens its input with `r+`, and writes nothing, then failed with "Read-only file system". A writable copy would cure that, and would itself have to be pinned, since all nodes share it.
Every run of an ordinary user with an input in `/tmp` would still be in a user namespace, with a second copy of that input on the disk. And folders, `--shared` and systems without namespaces would stay open.
