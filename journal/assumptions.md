# What the code assumes, checked afresh

A model that had written none of the code read the simulator's checks against the promises, and the code against what it
relies on.

## The simulator's excuses

Three changes had loosened a check.

| check | verdict | now |
| --- | --- | --- |
| A stop that names tiles | Too lax. The loss of an older save excused it, and so did harm to the disks from before the save existed | Only the newest save counts, and only harm since it was announced |
| A fall in `tasks_saved` | Too lax. One old record excused every later fall, and a fall to "no save" was never looked at | Each record is compared with the one before, and each start with the last real commit. The excuse ends at the next commit |
| Reads passed along logs | Sound, but a restart now rests on the saved logs, and nothing checked them | Each saved log must be exactly the reads in its cut. Only a read's value may be sent unpinned |

What came of that, in order:

| seeds that failed | cause | fix |
| --- | --- | --- |
| 29 of 60,000 | After a lost record, a save was reported as saved and then given up, in one seed after an outage of 2 s | A save found with all its copies counts as committed |
| 1 of 1,000,000 | My own fix. It trusted a listing of a save that had since been abandoned and deleted, and the run stopped | Only listings from a later epoch count |
| 6 of 1,000,000 | If no save has all its copies, the number reported is a guess, and it fell | None: the limit is documented, and my new check allows that one fall. Reporting 0 would be a fall too |
| 5 of 1,000,000 | A deadlock. The owner sent a reader to a relay that had restarted, and now waited for that reader's log | Such a relay answers `Gone` |
| 1 of 1,000,000 | Two failed saves, one on each side of a long stall, counted as 92 s of failing and ended the run | Time in which no save is tried doesn't count |
| 1 of 1,000,000 | My new check. An old record used a save's number again, the run rightly went on from the larger of the two, and the check looked up the smaller | For such a number it takes the record's count, up to the earlier save's true total |

After the last of these, seeds 50,000,000 to 50,999,999 passed: 982,456 runs completed, and 17,544 stopped with every copy
destroyed. Each of the three fresh millions before had at least one failure, so more are likely at about that rate.

The test that the seeds reach "wants withdrawn" 10 times had begun to fail, with 8. The true rate was 5 in 10,000 seeds.
Tight bounds in a sixth of the seeds gave only 10: a withdrawal needs memory that can't hold two large tiles, and nearly
every program had a task with two. A shape of program without such tasks gives about 150.

Still unchecked: a stop is excused even if the two disks were hit far apart, so a lost copy that is never made again
would pass.

## Mismatches

| assumed | in truth | effect |
| --- | --- | --- |
| Writing to a dead peer gives an error | The standard library's `write_vectored` is `writev`, which raises SIGPIPE. A ten-line program showed it | A C or Fortran node could be killed by its peer's death. Now `sendmsg` with `MSG_NOSIGNAL` |
| Pages are 4 KiB | `madvise` rounds a length up to the real page size | With 16 or 64 KiB pages, freeing a tile could zero part of its neighbour: a wrong answer. Only the arithmetic is tested, on no such machine |
| Writing the eventfd wakes the pump's thread | An edge goes to one caller of `epoll_wait`, which may be a polling worker | Ticks stopped, so work could wait for a whole kernel. Found by reading, and never reproduced |
| What a Raft member reads at its start is durable | Its last process may have died before the sync, and openraft acknowledges entries that it already has | A commit with one copy too few. The file is now written again first |
| A blob that is there is durable | The same, for its name | Its folder is synced on opening |
| Syncing the output folder keeps it | A new folder's own name is in its parent | The saves were deleted before the results were sure to last |

## What held

- **openraft 0.10.2.** A purge waits for its snapshot (`Condition::Snapshot`), so it may be written lazily. Without
  `save_committed` the state can go back at a restart, but a leader commits an entry before it looks. Votes and truncations
  are synced before they return, and after a failed sync every write fails.
- **Saves.** Tiles are synced before their manifest, and the manifest before its rename, then the folder. A failed sync
  spoils every draft that was open, and nothing unsynced is ever named by a manifest.
- **Sockets.** Short writes, `EINTR`, and bytes held inside TLS are all handled. A link's reset reaches the engine before
  any message of the next link. The locks have one order, and the keeper never calls back on the caller's thread.
- **TLS.** Both ends' handshake signatures are verified. A client's certificate can't pass for a machine's, and no chain
  is accepted, so a leaf can't issue another.
- **The pool.** Blocks stay inside their mapping for every class and alignment.
- **BigTIFF.** A sparse 40,000 × 40,000 result opens in rasterio, with the right value in a chunk at byte 6,461,624,320.

## The code since 0cfd5a2

It was read against openraft 0.10.2's source, Slurm 22.05's manual pages, and Linux's rules for signals and process groups.

| assumed | in truth | effect |
| --- | --- | --- |
| A child's end brings SIGCHLD, and leaves a status | Not if SIGCHLD is ignored, which is inherited through `exec` | Under such a parent a run whose node crashed hung, and exit codes became "No child processes". The command now restores the default |
| A Slurm task ends when its input closes | `select!` drops a branch whose pattern fails, so before the briefing it waited for a signal | It outlived its launcher. Now it ends |
| A dead program's group may be killed once more | Its number is free, and may be another group's by then | Never seen. The supervisor now reports that it has killed everything, and the host then sends no signal |
| Only a sync waits for the device | [So does a `write`](slow-disks.md#a-write-waits-too) | A slow disk was taken for hung |

A later pass reproduced the rest under Slurm 22.05 with two stand-in GPUs a machine, and compared the TIFF library with GDAL.

| assumed | in truth | effect |
| --- | --- | --- |
| `srun`'s options are those on its command line | It also reads the job's and the user's variables | With `--ntasks-per-gpu`, `SRUN_CPUS_PER_TASK` or `SLURM_STDOUTMODE`, no agent started. [It now gets none of those](slurm.md#what-each-agent-must-be-told) |
| A job's memory is in one of two variables | Not with `--mem-per-gpu` | An agent with 512 MiB offered 94.5 GiB. Slurm is now asked |
| A port that is free on loopback is free | Not on the machine's other addresses | An agent could fail to start. Found by reading, and not reproduced |
| A host may kill a dead supervisor's program by its group's number | The number is free if the group is empty | Never seen. A pidfd signals a group only from Linux 6.9 on. But `F_SETOWN` holds the group itself, so the supervisor has a pipe whose closing sends it SIGKILL. That also works while the host is paused |
| `/proc/thread-self/children` exists | Only with `CONFIG_PROC_CHILDREN` | Detached descendants would be waited for. Without it `/proc` is now searched. Only the search is tested, on no such kernel |
| `tiff-reader` gives samples in this CPU's order | Not from LERC in a big-endian file, whose bytes GDAL swaps before it encodes them | A terrain of floats was read as flat, with no message. Such a file is now refused, with the command that copies it |

What held:

- **The purge after `rm`.** `purge_log` is cut back to the snapshot that the engine knows, which can lag the disk's, so it has to be repeated, and is. A leader puts a purge off while a follower's entries are in
  flight. A dead follower's call fails after 3 s, its plan is cleared, and it is then sent a snapshot, so it can't hold the purge up for good. A second request for a snapshot during one is dropped, and repeated too.
  At a start openraft calls `install_snapshot`, which renews the wish to purge. A purge replaces the file. A machine that has lost its vote gets no more entries, so it [copies a voter's log](variables-and-privacy.md#former-voters).
- **Restarting a member.** `shutdown` joins only openraft's core, so a snapshot may still reach the disk after it has been restored. That is committed state of the same
  group, and the log keeps the newer of two.
- **GeoTIFF.** 93 files made by GDAL 3.10 were read as terrains and compared with its own reading: both predictors and byte orders on six types, LERC with NaN, packed bits,
  inverted and palette images, orientation, fill order, masks, sparse blocks and a negative scale. 78 agreed, 12 of 16- to 24-bit words were refused, and 3 were the fault above.
- **Coordinates.** The calls were read again, and nothing was added to [the comparison on 5,313 systems](placing-lines.md#datums).
- **Slurm.** `--no-kill`, `--kill-on-bad-exit=0` and `--wait=0` together keep the step alive. `sinfo --Node` lists a machine once for each partition, and the map merges them. `SLURM_CPUS_ON_NODE` is the step's share.
  `--whole` is not in this version's manual, but is accepted.
- **The supervisor.** The death signal follows the forking thread, which lives as long as the host. A host that died before the signal was set is caught by the look at the parent's id. The lock
  arrives close-on-exec, so no program has it. A supervisor has a process group of its own, so a shell's hang-up misses it under `nohup`.

## Fuzzing

These are the parsers that the project wrote. Each target ran on one core of a loaded machine, with overflow checks and without a sanitizer.

| target | what it parses | seconds | inputs | found |
| --- | --- | --- | --- | --- |
| `frame` | frames, and what nodes, agents and disks say in them | 150 | 7,777,513 | nothing |
| `message` | the header between nodes, histories, and saves' compressed chunks | 150 | 481,086 | nothing |
| `packed` | packed rims | 150 | 3,646,253 | nothing |
| `request` | clients' requests with their checks, replies, and agents' sessions | 150 | 5,407,739 | nothing |
| `stored` | checksummed frames and files, the registry's state in both formats, reports, tiles | 150 | 1,995,401 | a hang: format 2 had a list of units, so a length of 2⁶³ needed no bytes |
| `manifest` | saves' manifests | 150 | 1,608,339 | nothing |
| `list` | task lists | 150 | 795,141 | nothing |
| `compiled_list` | compiled lists | 150 | 3,681,255 | on its first run, a panic behind a right checksum |
| `part` | part files | 150 | 203,811 | nothing. It had still been writing format 1 |
| `scenario` | scenarios, of which small ones are solved | 450 | 1,201,807 | nothing |
| `series` | tables, units, dates and zones | 150 | 138,041 | nothing |
| `raster` | GeoTIFF, ASCII grids, WKT, `.prj` and `.aux.xml` | 150 | 189,005 | nothing |
| `geojson` | lines and their `crs` | 150 | 16,862 | nothing |
| `kept_state` | a kept state's files, which are then continued | 600 | 18,582 | a panic on a table with no times |
| `raft_log` | a voter's log in formats 1 to 4, whose commands are then applied. It began from the released logs among the fixtures | 150 | 698,005 | nothing |
| `slurm` | the answers of `scontrol`, `sinfo` and `srun` | 150 | 4,457,365 | nothing |

Where something was found, the figures are from after the fix. The compiled list's decoder now returns an error. The best of 25 walks of a list then took 46.8 ns
a task, against 44.7 before, in the development profile. The targets that open files or solve a flood are slow, so `geojson` and `kept_state` are tried only lightly.

`message` first failed on a tile that was sent at two sizes, which no node does. That was the target's mistake. So was a later failure of `list` on `"group": -0`, which the list rightly reads as 0.

After 0.5.0's readers and formats were rewritten, eleven targets ran for 240 s each at a1a620e, and found nothing: `frame` (12.5 million inputs), `request`, `stored`, `manifest`, `message`, `part`,
`scenario`, `series`, `raster`, `geojson` and `kept_state` (12,819).

A fuzzer sees panics, and not wrong numbers. So 100 single bits were flipped in a kept state, and the release 0.3.0 continued 14 of those to other results, with exit code 0. The run's
report already had each file's checksum, so the command now compares them before it continues, which serves older states too. A state that was copied without its
report is checked only for its shape.

Not fuzzed: the command's options, and the searches of a script's source.
