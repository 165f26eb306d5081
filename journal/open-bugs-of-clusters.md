# Open bugs of clusters

None of these computes a wrong result. No fix was built, and the causes come from reading the code and the logs. [The README](../README.md#known-issues) names their tests,
and lists the other open bugs. For their causes, see [the admitted losses](admitted-losses.md) and [witnesses](witnesses.md).

## A leader without the store's mount

A model testing the core read this in the code, and a test confirms it. The leader alone looks at a store when a run is submitted, and makes its folder if that is absent. So a bare mount point passes for a new store.
A fix would have the run's machines look too before the run starts from zero. None was built.

## An early export on a link that loses large packets

A model testing the core found this, and it repeats. `Leader::hold` asks up to six machines in turn to fetch the part, and each waits out its own time-out. The node then restarts in place, and moves only after the second such round, 430 s after the fault.
No fix was tried. A test would have to wait out those time-outs.

## A claim that outlives its run

A model testing the operator's tools found this. [A claim with no work gives way](bugs/stores/a-spent-claim-locked-a-store.md) only if the registry shows that its run has ended, and `rm` deletes that record.

## What 0.6.0 has left

Models testing the upgrade found two. `cluster salvage --store` reads only which release computed the results, so it is silent where [`submit` exits with 1](bugs/stores/stored-results-of-0-6-0-were-refused.md).
And a report of 0.6.0 has no `report_crc32`, so nothing shows that it is unedited.

## Names that come too late

The simulator met this once in 30,000 seeds with `--focus zones`. A save that was found on the disks gets its roster from `Report::RestoredTiles`, which a node sends when its walk is back at its cut. If another save commits first, that report
is ignored, and the names are missing until the commit after. Taking them in at any time would bring back the names of discarded tiles, and holding saves back for them could starve a last save. No fix was built.

## A wait that can't be ruled out

A run that loses its leader and all its machines before its first save waits for them. The new leader gets the same record and the same machines as in
`a_record_from_before_the_first_save_is_not_believed_while_an_owner_and_its_backup_are_away`, where those machines hold saved work. So no rule of the coordinator's passes both stories.

Nor can the registry vouch for the record. A voter that is put back with its memory, or vouched for, [looks just like a true one](witnesses.md#where-no-evidence-survives). To believe it would trade this wait, which names the machines
and ends when they leave the cluster, for a silent start from zero.
