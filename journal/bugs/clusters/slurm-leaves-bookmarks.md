# A Slurm job left files in `/dev/shm`

**Found by** a model testing the operator's tools. Each voter left its bookmark.

**Cause.** A bookmark must outlive its agent, and nothing removed it.

**Fix.** A job's folders are never restored, so its bookmarks lie in its scratch folders and go with them. The test is `the_voters_bookmarks_go_with_the_jobs_scratch_folders`.
