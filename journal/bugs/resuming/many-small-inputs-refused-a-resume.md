# Many small inputs refused a resume

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model testing the clients, in unreleased code. A script read 12,000 small files, and the same command was then refused: "files were opened faster than they could be noted".

**Cause.** The thread that empties inotify's queue also hashed each small file, and the queue of 16,384 events overflowed.

**Fix.** One thread only empties the queue, and another takes the notes. While that one is behind it hashes nothing, so such a file counts by its times alone. The test is
`more_reads_than_the_kernel_queues_stop_no_resume_and_all_count`.
