# A lost snapshot cost the whole run

Found by a model testing inputs and stores. Both copies of one snapshot were lost after a later save. The run computed to its end and failed, as did every resume. No map could be had, though the run's store held that very snapshot.

A save doesn't hold early exports, and the collection knew only "all whole" and "failed".

The collection now asks the store for lost parts. For those that are nowhere:

| option | verdict |
| --- | --- |
| Compute them again from zero | The user can ask for that. It must never happen unasked |
| Complete without them at once | Completion deletes the saves and forgets the parts, though a disk may only be unreadable for now |
| **Fail once, naming the files. A resume then completes without them** | It is "failed in part": exit code 1, and the report's error names each file |

The mark that the user has been told is the failure in the run's log, or a file beside the saves under `run`. If it is lost, the run only fails once more.
A machine that is down and may have a copy, or a store that doesn't answer, still fails the run until it is back or removed.

Tests: `a_saved_part_that_is_lost_comes_back_from_the_runs_store`, `a_cluster_says_so_if_a_saved_part_is_lost`, `run_computes_a_lost_part_again_unless_a_save_covers_it`.
