# A part of the results carries its run's claim

## The problem

A cluster deleted every file that its registry did not name, after `--keep-files`. One exception guarded results: a machine with a folder of an unknown run kept
all its files. A script showed the hole. After two drains, some machines held a flood's snapshots and nothing else of the run. The voter was restored from a backup,
and an hour later those snapshots were gone from every disk, so `salvage` could no longer give the run.

## The audit

The rule is that deletion needs positive evidence. These are all the places where a cluster deletes.

| what goes | on what evidence | verdict |
| --- | --- | --- |
| a file that no run names, after `--keep-files` or on a full disk | none | wrong for parts. Right for programs and inputs, of which the user has the originals |
| a removed run's parts | the commit of `rm` | wrong if a lost run has the same bytes |
| parts that a run's ending doesn't name | this leader took them in | wrong if the run had completed before, unknown to the registry, with the same bytes |
| a surplus copy | enough others were just read from their disks | right |
| a damaged copy | its hash | right |
| a run's saves and logs | the commit of its completion or removal | right |
| older saves, and folders that nodes have left | the commit of a newer save | right |
| the folders of another run of the same number | the mark of another run | stays: a number is given twice only if no machine in reach has any trace of it |

The first row had a second case, which the script did not show. A registry that knows the run, but as cancelled or under way, names no final parts. The run is not
unknown, so the exception did not apply, and the results of its later completion expired.

## The options

1. Send the packing list to holders of early parts too. That closes the script, but not the second case, nor the time between a copy and its list, nor a list that doesn't fit.
2. Never expire a file that begins like a part. That needs no new state, but nothing says whose a leftover is, so one that an election orphans would stay for ever.
3. Put the run's claim beside each copy, before the copy arrives.

The third was chosen, with the first for the parts that 0.5.0 stored, which have no claims. A claim is an empty file in `files/labels`, named by the part's hash, the run's number
and a hash keyed with the run's secret. It costs one sync of that folder for each copy, at the same time as the copy's own. The leader learns claims from the inventories,
and passes them on with every copy. A claim stands until its run is removed or complete, and all three wrong rows now ask for it.

Receipts stay apart from claims. A receipt says that the registry once named an early part, so a run may take it back. A claim is written before that, and a part that
was taken back and then handed in again would count as saved. Receipts did not follow a part to its new holders, and now do.

The cost: a part that a failed run's earlier leader took in now stays until the run is complete or removed, where it went after an hour.
