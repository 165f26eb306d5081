# Resuming is stated, and only the command completes a run

Partly superseded: `--resume` is still stated, but `run` [watches what a program opens](hearing-what-a-program-opens.md) again.

## The problem

Up to 0.5.0 the same command went on from its saves unasked. To make that safe, `run` tried to find out everything that a user's program had read: with a library
in `LD_PRELOAD`, two inotify watchers, and a search of scripts and executables for variables' names. [The first version](resuming.md) was small. Each round of testing then found
something that it missed, or something harmless that it refused, and each fix added a rule. It came to about 2,000 lines.

Three more wrong results, each with exit code 0, showed that it could not be finished:

- A profiler that was preloaded after our library switched it off. The silence passed for a program that reads nothing.
- A folder among the arguments, such as a Zarr store, was no input at all.
- On a cluster, a file named as `--rate=FILE` counted as an output once the program wrote it, although it had read it first.

## The options

| option | against it |
| --- | --- |
| Mend these three | Eight wrong answers and five wrong refusals had been mended in the same way |
| Trace system calls with `ptrace` or seccomp | It hears static programs too, but still can't tell a cache or a log from an input, and that was the larger part of the rules. It also shuts out debuggers |
| Never resume a user's program | Those are the long runs |
| Resume unasked, and trust the declared inputs | Interrupt, edit `rain.csv`, run again: the commonest case would be silently wrong |
| Refuse until the user says `--resume` or `--fresh` | chosen. It costs one word, and a job script can always give it |

## The rules, and why each is as it is

**Identity.** It is the words as typed, and the hashes of the program, the inputs and the `--env` values. In 0.5.0 an argument counted by its file's contents, and the notes caught
`south/case.ini` in place of an equal `north/case.ini`. A program may read what lies beside such a file, and `--resume` is now routine, so the name has to count.
For the same reason `--resume` no longer accepts changed Python packages.

**Inputs.** Whatever an argument names is an input unless `--output` names it. Guessing from the order of reads and writes is what gave the third wrong result. The price is that
`--log=run.log` works the first time, when no such file exists, and fails the second time with a message that names `--output`.

**Folders.** A folder is one pin and one hash, so a store of 100,000 chunks is one line of the report. Its entries are checked in the pass that all of a machine's nodes share, off the
threads that relay messages. The folders of `--out` and `--state` are left out, or `./model .` could never run. So is `__pycache__`, which Python writes unasked.
A folder of 100,000 files of 1 kB took a trivial run on 8 nodes from 0.3 s to 7.6 s, with 18 s of CPU time and 92 MB (one run of a development build, on a busy machine).

**The time of change.** 0.5.0 failed a run when a backup linked its terrain. Hashing again whenever the ctime moves would pass a file that was changed, read and changed back with its old times.
So a moved ctime is excused only if the link count, mode or owner moved too, and the hash holds. A link that is made and removed between two checks still fails the run.

**Saves of 0.5.0.** They are found by the old identity. They go on if the command declares nothing that this left out: a folder, a file after `=`, or an `--env`. Otherwise they are refused and kept.
So are a Python script's, on a cluster too: 0.5.0's pure kernels could give other values than today's, and nothing in a save says whether they did.

**What stayed.** `submit` still asks about the variables that a program mentions. That is a question before the run, and without it `STORM=7 ledgerline submit` would silently compute the default.
A script's own modules are still found from its imports, now by tree-sitter's grammar. Python's `ast` was the other choice, but `submit` would then need a Python, and one as new as the cluster's.

## Only the command completes a run

Under `--sequential` each flow published complete results, and the command took them back if it saw a reason to. It missed three: it could be killed first, a pipe could hide the
exit code, and a wrapper's second program could fail before its flow. Each time a spin-up passed for the run, and the earlier results were deleted.

Now a flow publishes its files, so that the next step can read them, and leaves its report and tiles under hidden names. The command renames those if nothing stopped it, the program exited with 0,
and no flow has left its mark. A flow makes that mark as it opens, so a crash needs no handler to be seen. With that, a kill at any moment leaves a folder that is plainly incomplete, and the shelter for
the earlier results during a second flow is not needed.

Building each flow's results in a hidden folder would have been simpler still, but a second flow could then not read the first one's files where it did before.
One case can't be seen: a wrapper's later program that fails before its flow, with its exit code lost in a pipe. `set -o pipefail` shows it.

## Locks

NFS keeps a `flock` on a folder to one machine. The results and state folders are now held by a record lock on a file in them, which is removed on release so that a refused command leaves nothing.
This was tested with a second process whose `flock` always succeeds, and not on a real NFS server.
