# A run that the audit had failed completed when it was repeated

**Found by** a model testing the known limits. A kernel drew an unseeded number at every tenth step. The audit caught it, the error said that the same command resumes the run, and a repeat went on from
the save and completed.

**Cause.** The finding left no mark, and the resumed run drew a new sample.

**Fix.** A node reports it as `NotDeterministic`. If a save may exist, the coordinator puts it into the run's record, and ends the run only once that is durable. Every later start ends with the same error.
The saves are kept, and repaired like any others. Python's own trials can make a finding that a resumed run wouldn't, so they report theirs in the same way.

| option | verdict |
| --- | --- |
| audit every task after a finding | the saves may already hold the kernel's work |
| a mark in the node's folder | lost when the node moves, as it may at a cluster's `resume` |
| **a mark in the record** | chosen. It is an optional field, so older records open |

**Test:** `test_a_run_that_the_audit_has_failed_is_not_resumed`, and the next. **Cost:** the run starts anew even if the kernel is mended, or the cause was faulty memory.

**What is left.** The finding is lost with the record. A run that fails before its first save keeps nothing, so its repeat is a fresh run, which the audit may miss.
