# Which variables the nodes get, and who can read them

## The problem

Release 0.2.0 sent each variable that a program mentioned, unless its name looked like a machine's or a secret's. Both halves of that guess
failed. `BYPASS_RATE` holds `PASS`, so it was dropped without a word, and did not count for a resume: a run went on from its saves with a second value, and exited with 0.
`DATABASE_URL` looks harmless, so its password went into `raft.log`, which had mode 0644 in a folder of mode 0755, and stayed there after `rm`.

## The rule

| option | verdict |
| --- | --- |
| a better list of secret words | the next name defeats it |
| send the whole environment, as Slurm does | every token in a shell would be stored on five machines, and `PATH` and `TMPDIR` break other machines |
| send only what `--env` names, and warn of the rest | a warning scrolls by, and the result is wrong |
| send all that is mentioned | right results, but a password leaves the machine unasked |
| **refuse until each mentioned variable is sent or held back** | chosen for Python and scripts. The refusal prints both options |

The same refusal for executables was the first plan. But Rust's strings have no ends, so the only test is whether the bytes occur, and every
Rust program holds `PATH`, `HOME` and `RUST_BACKTRACE`, and `CI` by chance. Nearly every submission would be refused. So an executable gets what it
holds, and the command lists it. Twelve exact names stay with the machine, and are listed too. That list is what is left of the guess, and it is never silent.

The 12 lines that judged names are gone: 25 names, 9 prefixes, a suffix and 7 secret words.

Two smaller holes closed with it. A variable that was unset for the submitter but set for an agent reached the nodes on that machine: the agent now
removes those that the source mentions. And `--env NAME=VALUE` is not offered, since any user can read a command line.

## Privacy

Whatever takes a folder's lock also makes it mode 0700: an agent's, a run's state, a node's. One folder's mode covers all files below it, old ones too, so an upgrade
needs no walk. A umask of 077 was the alternative, but it misses old files, and programs would inherit it for what they write to shared storage.

To get values out of `raft.log`:

| option | verdict |
| --- | --- |
| encrypt them, and drop the key at `rm` | the key has to be replicated too, so it is the same problem |
| keep them as a file in the store | any modeler can fetch a file by its hash, and files outlive their runs for a while |
| **snapshot and purge past each `rm`** | chosen. It needs no new format, and also removes the nodes' secret |

A member that restarts purges up to its snapshot, in case it died between the two steps. The cost is two rewrites of the file for an `rm`, shared by those
that come together, and a whole snapshot for a follower that lags behind one.

### Former voters

A machine that has lost its vote gets no more entries, so it never heard of an `rm`, and kept the values for good.

| option | verdict |
| --- | --- |
| delete its log once the new voters are committed | unsafe, by reading. A change of voters is stored by a majority of the old ones, and that may be this disk and one other. If the other is put back from an image, only this one knows of the change |
| keep the membership and drop the rest | safe, but a new disk format and a third kind of disk for recovery |
| keep it as a learner | every `--replace-voter` adds a dead learner that the leader calls for ever |
| **it copies the most advanced log, whenever that is purged further than its own** | chosen. Recovery has that step already, and it only makes the disk know more |

It asks every 5 s, and only while it hears no leader. The cost is at most one copy of the log in that time for each former voter, which therefore holds newer
runs' values too, until their `rm`. A machine that is switched off keeps what it has until it is back.

## Python environments

A package that changed between two commands gave a mixed result, with exit code 0. Each host now describes the environment as it starts a node, and the
coordinator holds every process to the first description, which is in its record. That one comparison covers two machines, a restart, `resume` and a repeated `run`.

| what to compare | verdict |
| --- | --- |
| the submitter's environment with each machine's | a laptop may have no Python, or rightly another |
| all installed packages | a linter on one machine, or a plotting library installed during a pause, would cost a run |
| **what the script imports, and all that those packages require** | chosen. For NumPy and rasterio that is 9 packages, found in 0.18 s on a busy machine, while the nodes import them |

Nodes that start together on a machine share one look. A module that no installer lists has no version, so its files are hashed.

The test of a cluster's `resume` then failed twice in two tries, with "model.py is gone from its machine". It had found an older race. A run that is closed, opened, closed and opened
again within moments forgot the first closing, whose tidying waited for a node to die and then deleted the newest opening's files. Each opening now waits for all earlier closings, and the test passed six of six.
