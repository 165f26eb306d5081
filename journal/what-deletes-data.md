# Every place that deletes or overwrites users' data

A model searched the code for removals, renames, truncations and writes, and followed each to its caller. The rule is that data goes only when its owner asks, or when a checked replacement exists.
What can't be read is never taken for absent. Paths are under `crates/`. Locks, sockets, marks and a process's own drafts are left out.

## What broke the rule

| where | what it did | now | test |
| --- | --- | --- | --- |
| `agent/src/runs.rs`, `claim` and `close` | deleted a run's saves when another run of its number began or completed | [sets them aside](../crates/agent/src/tenants.rs) until `rm`, and brings them back for their own run | `a_runs_saves_outlast_another_run_of_its_number` |
| `local/src/state.rs`, `close` | deleted another run's folder if it could not be listed | leaves it | `another_runs_saves_stay_while_they_can_not_be_listed` |
| `results/src/earlier.rs`, `delete` | deleted 0.1.0's results by name, edited or not | moves them to `ledgerline-replaced/` | `earlier_results_that_have_no_checksums_are_not_deleted` |
| `leader/src/deletion.rs`, `expired` | deleted an upload under way | [spares it](bugs/clusters/a-slow-upload-was-deleted.md) | see there |
| `cli/src/scratch.rs` | swept credentials that a deputy needed | [shares the lock](bugs/clusters/a-launchers-deputy-failed.md) | see there |

## Saves

| where | what goes | on what evidence |
| --- | --- | --- |
| `store/src/store.rs`, `judge` | earlier and abandoned saves, unreadable manifests, and then their room | the coordinator's order, which waits for its durable record |
| `coordinator/src/disk_search.rs`, `delete_leftovers` | uncommitted saves of earlier epochs | every folder is listed, and the needed saves have all their copies |
| `host/src/lib.rs` and `agent/src/runs.rs`, `Discard` | a folder that its node has left | a later commit |
| `agent/src/runs.rs`, `close` | a run's folders; its logs too | its committed completion; its committed removal |
| the same, and `api/src/package.rs`, `lay_out` | a run's working folder on a machine | its nodes have stopped. The inputs stay in the agent's files |
| `host/src/node.rs` | a dead node's spill file and undelivered part | it has ended, and makes them again |
| `local/src/saves.rs` | a run's saves | its results are published and synced, or `--fresh` |
| `local/src/state.rs` | a folder with no save; 0.1.0's disks | a listing with no manifest; nothing can resume those |
| `agent/src/dock.rs` | parts on their way to or from a store | they are copies. Installing one replaces nothing |

## A cluster's files

| where | what goes | on what evidence |
| --- | --- | --- |
| `leader/src/deletion.rs` | inputs and parts | no run needs or claims them, and the leader has just confirmed that it leads |
| `leader/src/collection.rs` | parts of failed collections | this leader claimed them first, and the committed ending doesn't name them |
| `leader/src/copying/surplus.rs` | a spare copy of results | enough others have just been hashed from their disks |
| `blobs/src/store.rs` | a damaged copy | a sound one is in place, or on a full disk has been read through |
| `local/src/early.rs` | a damaged early part | a checked copy is renamed over it |
| `agent/src/packing.rs` | a packing list | the leader sends that of the same ending. Another ending's is renamed |
| `agent/src/python/environments.rs` | a Python environment | it is a cache |
| `host/src/log.rs`, `registry/src/log.rs` | old lines of logs | their stated bounds |
| `raft/src/file.rs` | the registry's old file | its successor is synced. A damaged one is copied aside, until an `rm` must erase it |
| `cli/src/cluster/slurm.rs` | an agent's whole folder | the job ends, after [its results are copied out](bugs/clusters/results-waited-for-a-jobs-end.md). If they can't be, the job fails |

## Stores

| where | what goes | on what evidence |
| --- | --- | --- |
| `outside/src/generations.rs`, `finish` | older saves, but for the last | the new one has been read back, and no later claim exists |
| the same, `make_room` and `abandon` | pieces that no manifest may name; all older work | every manifest was read; the owner's `--fresh` |
| `outside/src/outlet.rs` | nothing | it writes only under the mark of the same results |

## A user's folders

| where | what goes | on what evidence |
| --- | --- | --- |
| `results/src/earlier.rs` | earlier results, with GDAL's caches of them | their checksums match their report, and a run with no error has replaced them |
| the same, `undo_publication` | files of a publication that was cut short | they are no newer than its tiles. No report exists yet, and the saves still do |
| `results/src/partial.rs` | files that were shown early | their checksums match, and the same command has made them again |
| `results/src/folder.rs` | the staging folder | it holds copies. A user's file in a result's way is moved |
| `cli/src/cluster/slurm/spares.rs` | a spare copy, as a whole folder of its own | the command has fetched or removed that run, or its fetch lacks room |
| `cli/src/verify/outputs.rs` | what the verified program writes again | the run's own files are put back |
