# An agent deleted the user's own `runs/7`

**Found by** a model testing the operator's tools. With `--dir` on a data disk's top, `runs/NUMBER` and `logs/NUMBER` were gone a second after the agent joined.

**Cause.** Any numbered entry was listed as a run, and the leader closed the runs that it did not know.

**Fix.** A folder that holds anything but `lost+found` is refused unless it has the mark `ledgerline-agent`. The check comes before the folder is made private.
Earlier releases left no mark, but all made `files/v1` at their first start, which counts as one. The test is `a_folder_with_other_files_is_refused_and_left_as_it_is`,
and the upgrade tests open the older folders.

Refusing only the names that an agent uses was considered. It would still shut other users out of a shared disk, and they could make `runs` later.
A folder that an earlier release already shared with other files still opens.

The first version refused an agent's own folder after it was emptied under it, since its nodes had written there again. The checker's
`test_a_disk_is_emptied_under_its_running_agent` showed that. An agent that stops for this reason marks the folder again.
