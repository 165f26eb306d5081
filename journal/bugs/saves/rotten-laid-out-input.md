# Rot in a laid-out input gave a wrong result

**Found by** a model testing the registry and stored files. Bits flipped under one machine's working copy of a mapped input. The run was complete and wrong, and
`verify` passed it. A model testing the operator's tools met the opposite mistake: a backup by hard links, or `tar --atime-preserve`, failed a healthy run.

**Cause.** The copy was guarded by its inode, size and times. Rot moves none of them, and a backup moves the time of change.

**Fix.** The agent hashes the copies and the program before a node's seal, export or result counts, and when a node ends, since its peers keep what it sent. Nodes that
ask together share one pass. With that, a copy's time of change is not compared. The tests are `rot_in_a_laid_out_file_fails_the_run_which_resumes_from_a_sound_copy` and
`a_backup_by_hard_links_does_not_disturb_a_run`.

| option | outcome |
| --- | --- |
| Hash at a node's start and before the results | A save in between keeps the wrong work, and a resume completes it |
| Lay out again and restart the node | Its peers keep what it sent |
| Read past the page cache | Misses a page that was read wrongly once, which is what nodes compute from |
| **Hash through the cache at each save, and fail the run** | chosen. The run needs a `resume` |

**Cost.** Each machine reads all of a run's shipped files once or twice a save, also those parts that no node maps. Give very large inputs with `--shared`.

**A false alarm.** A copy was opened to compare its size and times, so an agent with no descriptor left took it for damaged and failed the run. It is now only looked at, and a hash that can't be made restarts the node.
The test is `a_copy_does_not_pass_for_damaged_when_descriptors_run_out`.

**A file after an equals sign.** One that is named as in `--rain=FILE` may be an output, so it was never hashed, and a model testing this got a complete, wrong result. It is now hashed for as long as its size and time are as
laid out, since a write moves those and rot doesn't. The test is `rot_is_found_in_a_file_that_is_named_after_an_equals_sign_and_the_program_may_write_another`.

**What stays.** Once the program has written such a file, it is not checked. A machine that rots and is then lost before the next save was [mended later](rot-on-a-lost-machine.md).
