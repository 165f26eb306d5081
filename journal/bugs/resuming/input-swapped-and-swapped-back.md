# An input that was swapped and swapped back passed

**Found by** a model testing the command, and by one testing the core. Three ways gave a mixed result with exit code 0.

| way | cause | fix |
| --- | --- | --- |
| Under `--sequential`, the file is moved away and back | Sequential runs had a check of their own, of length and time alone. It was also taken after the hash | One `Pin` serves both, taken before the hash |
| A link on the path is turned and turned back between two saves | Only the final file was pinned | Every link that the path follows is pinned by its inode and times, also those in other links' targets |
| The file is written through a mapping that was dirty before the run | Linux moves a file's times only at the first write to a clean page | The file is synced when it is pinned |

The tests are `an_input_that_is_swapped_and_swapped_back_fails_the_run` and `a_write_through_an_old_mapping_fails_the_run`.
`new_files_beside_an_input_and_its_links_fail_no_run` holds the other side.

## Folders, and files in memory

Two ways stayed open at first, as known issues.

**A folder on the path is renamed away and back.** Its times can't be pinned, since any new file moves them. A change time that differs from the time of modification would
show most swaps, but also `chmod` and `rsync`. So each folder gets an inotify watch that ends at its first move. Reading events would need a thread, and a way to tell a sequential run's
process in time. The kernel's list of watches in `/proc` needs neither. A move that another machine makes on a network file system raises no event, and is still missed.

**A write through a mapping on a tmpfs** moves no time, since its pages are never clean. Such an input is now hashed whenever something is to outlive a node. A write that is undone between
two hashes leaves no trace at all. It could be ruled out only by refusing any file that is open for writing, and so the usual way to share an array in memory. That was tried, with a read lease, which
Linux denies while a writer has the file. It refused the undone write, and also the last case of `a_write_through_an_old_mapping_fails_the_run`, where the mapping is held and nothing is written.
Where `/tmp` is a tmpfs, it would also refuse a temporary file that a script still has open, and a Fortran program, which opens its inputs for writing by default. Looking for mappings in `/proc` would miss one that
comes and goes between two looks. So this stays a known issue.

## Cost

Starting a run waits for its inputs to reach the disk, if they have just been written. Inputs on a tmpfs are read through at each save. Making a link anew, even to the same target, fails a run
that reads through it.
