# A restart forgot what was known of a script's variables

**Found by** three models, testing the Python client, the engine and a cluster's record. The case of a resume was a known limit.

**How it showed.** A run that was refused for an unseeded array completed when the same command was repeated, with each node's own draws. So did one in which a kernel
read what another had left on another node, after one node was killed. An array, or the number 5,000,000, that changed between a stop and a resume was mixed in.

**Cause.** Variables are judged at the end, from what each process reports of the tasks that it ran. Saved tasks never run again, so nobody spoke for them.

## The fix

A node notes each fact as it is found, before the task that showed it ends. Every cut carries those notes (manifest version 4). They merge in any order, on a restore
and in a reshard, and the coordinator judges the merged whole.

| fact | form |
| --- | --- |
| the values | a digest at a function's 1st, 9th, 65th call and so on, and 8 times a doubling if they vary, or a mark that two differed |
| tasks change it | the count of calls before which none did |
| who reads it | each function that was *called*, with its last call. Every start passes every call, so this needs no saving |
| a reader ignores the changes | its name |

| option | verdict |
| --- | --- |
| count readers by calls, and save nothing | closes the first case only. A restart forgets "changed", so wrong scripts pass, and "cleared", so an `np.empty` work array is refused |
| judge at each commit | refuses a reader that a later trial clears, and a save that never committed can still be adopted |
| put arrays into the hash that a save must match | refuses every `np.empty` work array at a resume |
| **keep the facts in the manifest** | chosen |

Kept tasks are not saved, so a reader that ran only before a restart can't be tried when a change comes later. The counts of calls settle that: a change after the last
read is harmless, and the digests up to it are still compared.

**Tests:** `python/tests/test_restarts.py`, on the same nodes and on others, and those in `coordinator/src/values.rs`.

**Cost.** Some tens of bytes a variable in each manifest, and about 100 for each doubling of the calls if it varies. A changed array fails the resumed run only at its end, and its saves then stay refused. Older manifests open with
no facts, so a run resumed from one is refused if an unset work array was used only by saved tasks.

**What is left.** A value that differs after a resume only after the last saved call that has a digest. The first version had only the sparse digests, which left up to 7/8 of the saved calls
uncovered. To cover all, a node would have to be told each variable's digest at every call.

A `functools.cache` is tried only at the list's end, since emptying it earlier could disturb the script. If only saved tasks used it, no task is left to try.
Refusing that would refuse each correct script that uses a cache early and then loses its nodes.
