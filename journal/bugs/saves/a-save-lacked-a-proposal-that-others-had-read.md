# A save lacked a proposal that other nodes had read

Found by a model testing the core under faults.

An ensemble's node 0 was killed, and the run was stopped while it replayed. Resumed with other workers, it failed with "the nodes walk different lists", and so did each repeat. On a cluster the queue changes the workers by itself.

**Cause.** The other nodes' logs had the answer to "are these other machines?". Node 0's part of the save did not yet have the task that gives it. So it proposed anew, and said yes where the others had no. Only a reshard takes the longest log.

| option | outcome |
| --- | --- |
| Give the owner the others' logs at a resume | Not built. It needs a new message, and a way to wait for it |
| Put every proposal in the run's record | [Ruled out](../../recorded-choices.md) |
| Reshard whenever the workers change | Not built. It rewrites the whole save for one byte |
| **Treat a proposal that has been read as a version that was handed over** | Chosen. Rule 16 already keeps a save from committing until a restarted owner has redone such a task, and no message changes |

**What it costs.** An ensemble makes no save while its node 0 replays. A stop in that time waits for the replay, or goes on from the save before.

**Test.** `no_save_has_a_proposals_value_and_lacks_its_task`.
