# A changed shared input passed when the agents were restarted in turn

**Found by** a model that checked a cluster's record of requests. A `--shared` file had other contents for a second. Before the next save, both
machines were restarted, one after the other. The run completed with the other contents in its sum.

**Cause.** Only an agent's own note of the file's times shows such a change, and a restarted agent takes a new one. The first node replayed from
the spoiled versions that the second still held, and then the second agent died with the last old note.

**Fix.** A run with shared files never replays: after a loss, all its nodes go back to the last save, which
[was sealed under unbroken pins](../resuming/resume-adopts-a-changed-input.md). The test is `a_change_that_only_lost_agents_could_have_seen_reaches_no_result`.

| option | outcome |
| --- | --- |
| The survivors check their pins before a replay | Enough for one file on a network file system. But the same path may be each machine's own copy, and then only the lost machine saw the change |
| Compare the file's times between machines | They differ for such copies, so sound runs would fail |
| Roll back only if an agent was lost, and not for a node's crash | Sound, but the coordinator would have to know of pins |
| **Always roll back** | chosen |

**Cost.** A loss costs such a run the work of all nodes since its last save, and not of one. That includes a flood whose scenario names a file by
absolute path. It keeps no versions for replay, so it needs less memory.
