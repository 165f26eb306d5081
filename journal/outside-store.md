# A store outside the cluster

## The problem

Saves lived only on the machines that made them. A pool of reclaimable machines can go all at once, and a Slurm job always does. Either lost the whole run,
however long it had computed. `submit --store` now keeps one committed save, and then the results, in a folder or in S3.

## Keeping a save still while it uploads

A node keeps all versions in one file, and overwrites a save's room as soon as the next one commits. That is every few seconds, and an upload can take minutes.

| option | why, or why not |
| --- | --- |
| Upload the live file, and check the digests | It never finishes if the store is slower than two save intervals |
| Commit no save during an upload | A slow or absent store would stop the saves that guard against the common loss, that of one machine |
| An order that makes a node keep a save | It needs the same disk room as a copy. The pin would have to outlast restarts, moves and reshards, and a stopped run has no nodes to obey it |
| **The agent copies the part aside on its own disk, and uploads the copy** | Chosen. Commits wait only for the local copy. It works for stopped runs, and from a backup's folder |

The copy is the conversation that a node has with its backup, run between two folders. So every version is checked, the copy holds one save where the live file has
room for two, and the store's code knows nothing of the format of saves. The leader already held acknowledgements back for early exports, and holds them for this too.
Neither the node nor the coordinator got a new rule.

## Who may write

A cluster that seems lost may only be cut off, and so may a cluster's last leader. A lock would need a time-out, and so clocks. The first design had a generation for each
cluster, with numbered manifests inside. On paper that failed twice: an old leader's late delete could remove a file that the new one had just written again under the same name,
and so could a delete that had timed out. Making *every upload* a generation removed both cases and one of the two counters. The three rules that remain are in
[the crate's documentation](../crates/stores/src/lib.rs).

Files are cut into objects of 32 MiB. A multipart upload on a machine that is reclaimed would leave parts that no listing shows.

## Going on

Two ways were weighed. The coordinator can search the disks with no record at all, but the record also has the run's Python packages and its totals. So the manifest carries the record,
and the new cluster gives it its own machines and a new epoch. From there it is an ordinary resume, with a reshard if the node count differs.

Each part is fetched once, and its node then copies it to a backup. Fetching it twice would close the short time in which it has one copy in the cluster, at twice the traffic from the store.
Instead, a run that stalls for the very save that is stored fetches it again.

A torn save is passed over, and is not a reason to refuse the run, since a job script has nobody to ask. It stays until a save with as many tasks replaces it, in case the store was only half copied.

## What it costs

A storm of three hours on a terrain file of 2,048 x 2,048 cells, on four agents of two cores each, all on one machine. It stored every 5 s, which is 120 times as often as the default, so
each run made three uploads. The S3 server was SeaweedFS on loopback, on other cores. These are release builds, timed in turn:

| store | wall time, s | processor time, s |
| --- | --- | --- |
| none | 16.6, 16.0, 15.7 | 123, 118, 116 |
| a folder | 18.1, 16.3, 16.2 | 122, 122, 123 |
| S3 | 15.8, 16.5, 15.0 | 114, 120, 109 |

The differences are about as large as those between runs. A real network and a save of many gigabytes have not been measured.

## Finished files in a bucket

A store holds the nodes' parts, which no GIS program opens. `--out s3://` writes the files themselves, and each map has pieces in every part.

| option | why, or why not |
| --- | --- |
| The client fetches and uploads | All bytes pass one link, and the client needs keys |
| One agent does that | It needs room for all the files, and is still one link |
| The leader plans the upload | It would hold a table of every piece, and a new leader would have to take the plan over |
| **The client plans, and the agents write stretches of 16 MiB** | Chosen. The client makes the same checks as in any fetch, and neither the leader nor the agents keep any state |

Three files of 240 MB from six agents, in one try of a development build on a loaded machine: a fetch to a folder took 2.2 s and 2.1 s of the client's processor. To a bucket over TLS it took 6.0 s, and 0.12 s of the client's.

A bucket can't rename, so earlier results can't be set aside as they are in a folder. So a prefix is marked with a hash of the results, and only those same results may add what is missing.

## Smaller decisions

- The results are stored before the run is called complete, because a user who sees `complete` may release the machines. That wait ends at the first failure or after `--stall-timeout`, and the leader then keeps trying.
- A notice asks for two uploads: the save that exists, at once, and the last one when it has committed. Waiting for the last alone would store nothing if that save hung.
- A failed upload deletes its own pieces. The first version left that to the next upload, which a full store would never have let begin.
- The first identity hashed only the inputs' contents, as that of `run` did. The same storm one Zarr chunk later would have been given the first one's results. Names count now, in one definition for both commands.
- A script's stored results were first handed out with no node started, and so with no look at its packages. The run now starts a node, learns them, and then fetches or is refused.
- An early part is written again every sixth upload, and with the results. Written only once, a part that had rotted would have spoilt every later save. Reading them all back each time grows with the square of the run's length.
- The results' upload replaces that of a save, whose claim may still be on its way. Under load that claim took the results' generation, so the run was called complete before they were stored. An upload now claims once more.
- Inputs are not stored. The next `submit` has to read them in any case, to show that it is the same run.
- `object_store` asks a metadata address for keys if it is given none. We build no client without keys, so instance roles don't work.
