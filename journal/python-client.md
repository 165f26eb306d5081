# Python drives a cluster

## The problem

A forecasting service called the command and parsed its output, and had to write TOML and GeoTIFF files for arrays that `ll.flood.run` takes as they are. A notebook could not reach a cluster.
The command's client was ten files that printed, caught signals and called Slurm's launcher.

## Where the client lives

| option | verdict |
| --- | --- |
| about 200 lines of Python over `--json` | not built. It has no progress short of polling, and no way to read one file of the results but `fetch --only`, for which the holders read all their parts each time |
| a second extension module for the client | not built. Packing a flood needs the solver's size estimate, so the flood would be linked three times |
| **two crates, bound in the one extension** | built. `client` talks, and knows no flood, so a change of the solver doesn't compile it again. `job` checks and packs |

The price is paid by every Python node: the import takes 0.198 s for 0.183, and 1.7 MB more of private memory.

Options go from Python to Rust as the command's words, and the command's own parser reads them. So a new option of `submit` needs no Python, but for its type.

Each call has a runtime and connections of its own. I feared the handshakes, and a call takes 5 ms on loopback. It will take several round trips on a real network, which was not timed.
In return no thread lives between calls, forks are safe, threads need no lock, and Ctrl-C is a dropped future.

## A dict's files

A dict's paths count from the working folder, and a scenario file's from its own folder. Only the scenario's reader knows which strings are paths.

| option | verdict |
| --- | --- |
| a temporary folder, with paths rewritten | a guess at which strings are paths. An absolute path would also mean shared storage |
| a key that names the base folder | a new key in users' sight, for the client's sake alone |
| **a hidden file in the working folder** | built. It needs that folder to be writable, and a process that is killed leaves the file there |

The file is named by a hash of the text and the arrays, since a token and a store know a job by its paths too. Two who submit the same dict take turns by a lock.

Arrays are written in the format that `ll.flood.run` already had in memory, which now has a version. A GeoTIFF would have needed a writer for any type and any WKT, with the same bits as the array.

## Results on demand

`result()` asks the holders for their parts' tables, and later for just the pieces of one file, as the web page does. The program's report fields are in no table, so `.report` costs one pass over the parts on the holders.

## Figures

`bench/python/client.py`, in a development build, on two agents of three cores on one machine. Each cell has the least and the most of three runs, in seconds.

| | 100 by 100 cells | 4,000 by 4,000 |
| --- | --- | --- |
| the command's `submit --out` | 0.129 to 0.374 | 2.39 to 3.06 |
| `submit` of the same file, and `fetch` | 0.129 to 0.141 | 2.34 to 2.42 |
| a dict, from `Cluster()` to one map in memory | 0.149 to 0.156 | 2.57 to 2.66 |
| of which `submit` | 0.067 to 0.069 | 0.47 to 0.55 |
| `result()` after the wait | 0.015 to 0.016 | 0.019 to 0.023 |
| one map, fetched and decoded | 0.009 to 0.010 | 0.145 to 0.169 |
| `.report` | 0.012 | 0.038 to 0.040 |
| `status`, `logs`, `remove` | 0.005 to 0.008 | 0.005 to 0.009 |

The client's CPU time is 0.07 s and 1.2 s for the dict, against the command's 0.08 s and 0.7 s. The difference is the decoding of the map, which the command leaves to others.

## Warm starts

A state in Python is the bytes of the folder `state`, which the solver reads as files in memory. So there is one format and one reader, and the bits of one longer run came with no new code in the solver.

A filter's depths could have been a key of the scenario. They are a file of the state instead, so that a state with its correction is one value, and each member can have its own.
Such a run goes on from the state's end and not from its fork. The change enters the ledger, the maxima and the times of arrival, and a survey wakes the blocks that it has wetted.
I expected to have to reset the clock. But the Courant check took a tower of 8 m in a river's basin in its stride: a minute later the depths were within 2 cm of a run that began with that tower.

## The package compiled twice

Cargo chooses features by the packages that a command names. The extension and the command differed in five dependencies, such as `once_cell`, so 44 units were built again, the flood among them.
The command's build now names both packages, and adds 3 units. Those are counts from `--unit-graph`, and the time was not measured.
