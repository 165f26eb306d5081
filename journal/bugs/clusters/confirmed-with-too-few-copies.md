# Submissions and results were confirmed with too few copies

**Found by** a model that checked a cluster's record of requests.

| what showed | cause |
| --- | --- |
| A machine was lost during `submit`, and the number was printed with one copy of a file | Each file was counted when it was copied, and not again |
| Two losses in turn, each repaired, ended a run with a part that had no copy. Its saves were then deleted | The same, and a part that waited for the others was not mended |
| `--copies 3` confirmed with two, if a third machine was down or full | [By design](../../lost-files.md), so that one full disk would not stop such runs |
| Under `--keep-files 0`, 9,990 files never got a number | Uploads expired before the last had arrived |

**Fix.** One function counts all the files again right before the commit that relies on them, and pinned files are mended like any others. Three copies mean three
machines, and the judge no longer excuses two. A submission's files are waited for up to an hour, whatever `--keep-files` says.

The tests are in `standing/recount.rs`. The case of 9,990 files was not run again.

**Cost.** With `--copies 3` on three machines, nothing is confirmed while one is down or full.
