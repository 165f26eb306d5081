# Damage to two kinds of working copy passed, and one could not be written

**Found by** two models, testing the operator's tools and the core.

| how it showed | cause | fix |
| --- | --- | --- |
| A machine's copy of `--rain=FILE` was deleted or cut short, and the run completed with a wrong sum | Any other size, and a missing file, passed for the program's own output | Only a new time of modification or a new inode is a write. A copy that was opened, never written, and is gone, is laid out again |
| `submit model.py --summary=FILE` died of "Permission denied" if the file existed. 0.4.0 shipped no such file | The copy had the store's mode, and the tests' agents are root | It is made writable |
| A machine's copy of the executable was deleted, and the run failed | It had no pin, so nothing was laid out again | It has a pin like any copy |

Taking every missing file for a loss would have failed a program that removes its old output and writes the new one at its end. So the agent asks inotify whether the copy was
opened or written, which is the rule that `run` has. It hashes a copy only once something else has opened it, since its own reading would count too.

**Cost.** On a cluster, a program that opens such a file without writing it and then removes it now fails, as it does under `run`. So does any removal if the system refuses the watch.

**What stays.** A copy that goes before anything has opened it can't be told from an old output that the program has removed:
`known_issue_an_options_file_that_goes_before_it_is_opened_is_laid_out_again`. A change that moves the file's time still passes for the program's.

**Tests.** `standing/working_copies.rs`. Those of the three faults and of the agent that is not root failed before.
