# The registry stopped on disks without inodes, or that root had filled

**Found by** a model testing the registry and stored files. A run's small files used up the inodes, and the next `rm` left no leader. A model testing the operator's tools
got the same under an ordinary account on ext4 that root had filled, and found that no agent could start on a full disk.

**Cause.** The reserve worked by giving bytes back to the file system. That yields no inode, ext4 keeps its last 5% for root, and another writer may come first.
Nothing counted inodes, so the run was not blamed. And `Store::open` deleted `drafts` and failed to make it again.

**Fix.** The reserve is two files of zeros. On a full disk the state is written into the larger, which is swapped with `raft.log` in one rename. The old file is
overwritten with zeros, since it may hold erased variables and its frames would pass for new ones. A disk without inodes has no room, and a run is blamed for its
files' number as for their size. `drafts` is emptied and kept. The tests are in `standing/no_room.rs`.

| option | outcome |
| --- | --- |
| Keep one spare inode | Mends one of the three causes |
| Always write in preallocated files | Every compaction would write megabytes of zeros, and every backup would copy them |
| One spare file | After a swap the spare is the small old file, and the second `rm` fails |
| **Two spare files, used only on a full disk** | chosen |

**Cost.** The reserve is 10 MiB for a small registry, up from 9. On a full disk each rewrite writes about that much. The format is unchanged, since zeros read as a torn tail.

The first version counted inodes through a run's working folder, which a repair never makes, so every repair failed. The new tests all passed. The script for the dead disk showed it.
