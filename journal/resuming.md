# Resuming by default

## The problem

Without `--state`, 0.1.0 saved every few seconds and deleted the saves when the terminal closed. On a standing cluster it
deleted them when a run failed or was cancelled. And a task list's saves were tied to the hash of the command, so any upgrade
refused them.

## Where the default state lives

| option | against it |
| --- | --- |
| A cache folder in the home directory, by the run's hash | It needs an age limit and a sweep. Two equal commands with different `--out` collide, and home is often small or remote |
| One state in `--out`, and another command is refused | After every failure, the edited script would be refused |
| One state in `--out`, and another command replaces it | A typo in an argument destroys hours of saves |
| In `--out`, a folder for each run; the newest other one stays until a run completes | chosen |

The output folder's lock already keeps two commands apart, and deleting the folder deletes the state. The cost is that every
run now syncs its identity and its record. For an empty list under 0.1.0, `--state` took 204 ms against 145 ms without (means
of 20 runs, on a machine with a load of 140).

## Resuming by default is a new way to be wrong

With `--state` the user asked to resume. By default they haven't, and this is ordinary: interrupt a script, edit the
`rain.csv` that it opens by name, and run it again. The saves hold the old rain, and no hash covers that file.

| option | against it |
| --- | --- |
| Resume only the built-in programs | Users' own programs are the long ones too |
| Refuse if anything in the working folder is newer than the saves | The run's own log is |
| Trace the nodes' `open` calls | `ptrace` and `LD_PRELOAD` change how programs run, and Python's audit hook misses GDAL and netCDF |
| Watch nearby folders with inotify | chosen |

inotify doesn't say who read a file, so an editor that opens a note looks like the program. Files written since the run began
are ignored, which removes logs. For the rest the command refuses and names the file, with `--fresh` and `--resume` as the two
answers, because either guess could cost a result or the saves. The first version also noted declared inputs, and an existing
test caught it refusing a file that had been written again with the same bytes. Files outside the watched folders are not seen.

The environment has the same problem, and can't be compared whole, since two terminals differ in many variables. A program
must contain a variable's name to ask for it, so only those are compared. The same list showed a second fault: `submit` dropped
the environment, so `STORM=7 ledgerline submit` silently computed the script's default. Those variables are now sent, except
ones that describe a machine or look like secrets.

## On a standing cluster

A stopped run keeps its coordinator's record, and its machines keep its nodes' folders. Resuming is then what a new leader
does with a run whose nodes have all died. Going by the disks alone would have needed no stored field, but with all of the
run's machines down it would have started from zero on others.

Two things differ from a change of leader:

- A new leader learns of folders from each agent's roll, which a sitting one has long since heard. So it asks again. A run
  that failed in a stall needs this: its nodes had moved, and the saves are in the folders that they left.
- The nodes restart where their saves are, whatever the queue allots. So the queue waits for room on those machines, unless
  one of them is gone.

A task list that is under way during an upgrade was shipped with the old command, which can't talk to new agents. Having
`resume` upload the new one was the first plan. The agent simply runs its own instead, so the run never stops. With real 0.1.0
agents killed under a task list and a flood, the list went on from 99 saved tasks to the right result, and the flood failed with
its message and its tiles file unchanged.

## Repairing a stopped run's save

At first nothing replaced a copy that a stopped run lost, so a second loss days later destroyed confirmed saves. The promise
check listed it as a known fault.

The leader now gives such a run a coordinator that skips saving, balancing and collecting, and starts every node in the role
that a reshard's spare nodes already had: restore the part, copy it to the backups, walk nothing. Placement, the search of the
disks and moves off draining machines are then those of a running run. Having the agents copy folders was the other design, and
was not built: it needs no program, but would repeat the store's restore and the choice of backups. The price is that a program
which no longer starts can't be repaired.

A record names a node's new machine before the copy is there. A leader that took over in between would have seen nothing to do,
so the record now says whether the save is short of a copy. That also covers a run that is cancelled in the middle of a recovery.

A repair is started by the task that starts queued runs, so the two never overlap, and `resume` need not wait: the run is queued
at once, and starts when its repair has stopped. What a repair costs on a large run has not been measured.
