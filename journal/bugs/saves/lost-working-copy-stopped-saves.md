# A working copy that went was never laid out again

**Found by** a model testing a cluster's inputs. One file under `runs/N/files` was deleted. Every node that started there failed, and a run that needed that machine made no more saves. 0.4.0 went on saving.

**Cause.** A machine laid a run's files out again only if the first try had failed.

**Fix.** A node that finds a copy gone notes that for its machine. At the next start there, the host ends the run's other nodes, waits for their last checks, and lays everything out again.
Putting the file back under living nodes would have let the new bytes vouch for work on the old ones. Waiting for them to end by themselves would hang, since they check only at a save, which needs the node that waits.

**Test.** `a_laid_out_file_that_goes_is_laid_out_again`, which failed before.
