# Saves counted with all copies on one machine

Known from reading, and found in four more ways by models that tested clients' records, the operator's tools and the registry.

| how the run got there | cause |
| --- | --- |
| two of three disks filled | nothing asked where the copies were |
| a machine died as the run started | it spread beyond its allotted machines only once some node had restarted |
| a machine died just before `resume --nodes 2` | the reshard took its homes from the allotted machines alone |
| a cancelled reshard, and a drain | a leftover process, which keeps no copy, counted as a machine in use |
| a repair while the third disk was full | it ended as complete, and was not tried again |

Each time `tasks_saved` rose or the count was 0, and one lost machine then ended the run with code 3.

The fix is one rule, [enough-machines](../../enough-machines.md), which also has the costs. The guess at whether a run had been "narrowed" is gone,
only keepers count as a run's machines, and a repair that leaves the copies together has failed. The stories in
`crates/coordinator/tests/stories/copies.rs` have one test for each row.
