# An input that was swapped and swapped back passed

**Found by** a model testing the command, and by one testing the core. Three ways gave a mixed result with exit code 0.

| way | cause | fix |
| --- | --- | --- |
| Under `--sequential`, the file is moved away and back | Sequential runs had a check of their own, of length and time alone. It was also taken after the hash | One `Pin` serves both, taken before the hash |
| A link on the path is turned and turned back between two saves | Only the final file was pinned | Every link that the path follows is pinned by its inode and times, also those in other links' targets |
| The file is written through a mapping that was dirty before the run | Linux moves a file's times only at the first write to a clean page | The file is synced when it is pinned |

The tests are `an_input_that_is_swapped_and_swapped_back_fails_the_run` and `a_write_through_an_old_mapping_fails_the_run`.
`new_files_beside_an_input_and_its_links_fail_no_run` holds the other side.

## What is left

- A *folder* on the path that is renamed away and back. Its times would show that, but any new file in it moves them too, so pinning them
  would fail most runs.
- A mapped write on tmpfs, whose pages are never clean. Hashing again at the end would see one that stays, and not one that is undone.

## Cost

Starting a run waits for its inputs to reach the disk, if they have just been written. Making a link anew, even to the same target, fails a run
that reads through it.
