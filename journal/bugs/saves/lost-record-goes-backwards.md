# With a lost or old record, a run went backwards

Its open case is closed by [an anchor](../../anchor.md), and the test of that case has gone.

Known from the simulator's excuses, and shown by a model that tried the known bugs. With the record lost and two folders away, a run waited
out its stall timeout and then ran all 960 tasks again, though 476 were saved. On a cluster it would as well take an older save.

## Cause and fix

The search took the best save in sight. Now a record can be *in doubt*, and the search then stalls while a later save could be hidden
([the rules](../../../crates/coordinator/README.md#a-lost-or-old-record)). The nodes whose parts are missing walk the list to name their tiles, and no
other node starts.

| when to wait | why not |
| --- | --- |
| whenever two machines are out of reach | a large cluster nearly always has two, so every resume would stall |
| only for a save that is partly in sight | a small run can be wholly on the machines that are away |
| **with two machines away once something shows the record to be lost or old, or for a part of a save** | chosen |

The doubt is in the record, since the first try replaces the evidence: it names other machines, and makes an empty folder for each missing one.
I first stored the nodes that *had* a folder. The simulator then stopped a run with no disk harmed, because one machine had been away at that
moment. So the record lists the folders that were made since, until the run goes on in them. Three of 40,000 fresh seeds showed that last condition.

## Cost, and what is left

A run with a doubtful record stops with code 3 while two of the cluster's machines are gone, even if it never used them. The admin has them leave,
and resumes. It also stops where it used to start anew, if the only save that it found is damaged. With `--focus registry`, 98 of 10,000 seeds
stop in these ways.

If no record and no folder is within reach, nothing tells the run from a new one, and it starts from zero. A new run must not wait for machines that
it never used, and a leader can't know that its registry was put back. That is
`known_issue_a_run_whose_record_and_machines_are_all_out_of_sight_starts_from_zero`. The other tests are beside it, in `stories/doubts.rs`.

Raft does know when every voter's disk may be an image: after any power cut on all machines. Doubting all queued runs then would stall each of them while two machines of a
large cluster are dead, which is the usual state after a power cut. The case that it would mend needs all copies of the registry put back, with an owner and its backup away
at the same time. That is the brief's own exception, and the result is still right.

**The simulator's excuse was too wide,** as a model that read the change found. With a record in doubt, it excused a stop once enough machines were destroyed, without a look at
the disks. Now every stop must leave the save that was called saved on the disks, but for parts whose copies were all struck. Rot, an error or a part without tasks no longer
puts off the check that copies are made again. In 150,000 seeds the stricter checks found no lost save.
