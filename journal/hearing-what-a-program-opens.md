# Hearing what a program opens

**The problem.** `--resume` guessed what a program reads, from inotify's events in some folders, timers, a search of the program's text and hooks in Python. That took 1,400 lines, and about
20 bug pages. Doubt meant "go on". An array job's index gave totals of 150 to 161 for 200, and a mapped file that had grown gave 143, both with exit code 0.

**The rule.** The first thing that a program does to a path decides what it is, and a resume is refused in doubt. [The crate's README](../crates/local/README.md#what-a-program-doesnt-declare) has the table.

| way to see files | outcome |
| --- | --- |
| inotify, timers and text | [Can't tell who opened a file](what-a-resume-can-not-know.md), nor what was looked for in vain |
| A preloaded library | [Built and removed](resuming-is-stated.md). It missed static programs and disturbed tools |
| Landlock, to deny reading elsewhere | A prototype stopped a shell's computed path. But it breaks scripts that work today, doesn't hide `stat`, and keeps a program from reading back its own file |
| **seccomp's notifications** | Chosen. A prototype of 50 lines saw computed paths, a C library's files and absent ones, and added 0.2 s to imports that touch 5,700 paths |

## Choices

**The host listens, and the supervisor only installs the filter.** All nodes of a machine then share one "first meeting", and each file is hashed once. A log that each supervisor appends to would need a rule for a full disk.
The price is that a paused host pauses its nodes' calls. The supervisor keeps a copy of the listener. Otherwise calls would fail between the host's death and the node's, and a kernel could send a peer what came of that.

That price broke a fault test, which pauses two of three voters' agents and wants their nodes to finish. It is a regression, and is listed as one. A cache of answers in the supervisor would not do, since a node's last steps
meet new paths. The cure is to take the notes in the supervisor, and to merge them at each seal. The test's old set-up stays twice: unwatched, and watched as the known issue. The promise that a watched run
outlasts its voters is tested on machines that don't vote.

**Notes are stored before a seal,** and not before the record names the save. A search of the disks can adopt a save that no record has named.

**What the program writes is listed at once.** Otherwise a file that it had found absent and made after its last save would refuse the resume after a kill. That list is not synced, since its loss only refuses.

**Signals.** An earlier trial dropped seccomp because a timer made 1 `open` in 5,000 fail with `EINTR`. That is worse than it sounds, since `os.path.exists` then says no. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers only the time
after the listener has taken the call. So the listener adds `SA_RESTART` to each handler as it is set, except for the four signals that ask a process to end. An alarm then no longer breaks off a blocked `read`, which is the lesser harm.

**Listings.** No call tells of a pattern, and Python lists the script's folder for every import. Holding every listed folder to its names would refuse each requeued job for its new log.

| a new name | misses |
| --- | --- |
| counts if the resumed program opens it | names that are only counted, and folders that only the saved tasks list |
| counts if the program opened files with its ending there | the first file of its kind |
| **counts in either case, and always where the program opened nothing** | a name of a new kind that is never opened, in a folder where others were, or beside the script |

At first the endings counted beside the script too. A script that reads `rain.txt` by name was then refused for a new `notes.txt`. Imports list by absolute paths, so there only a relative listing now brings in the endings.

**Renames.** A rename first counted as a removal and a write, so both names were the program's own. A model testing this showed that `mv incoming rate` then takes a new input unseen. A name that the program has moved
someone else's file away from must now stay free.

**Variables.** No call shows which are read, so all count but for exact names. A prefix had let `SGE_TASK_ID` through. `PATH` differs between many logins, so it counts by the programs that it leads to.

**Saves from before 0.7.0** are refused until `--unwatched`. Their notes lack just the files and variables of the bugs above, so converting them would keep those bugs.

## Cost

One node, on 32 cores under a load of about 70, so wall times are noisy. Three alternating runs each. 0.6.1 is a release build, and the others are not.

| | 0.6.1 | `--unwatched` | watched |
| --- | --- | --- | --- |
| A script that imports NumPy, SciPy, pandas, xarray and rasterio: CPU seconds | 3.85 to 3.95 | 3.71 to 4.69 | 4.36 to 4.65 |
| The same, wall seconds | 4.2 to 4.4 | 4.1 to 6.4 | 5.2 to 5.5 |
| A kernel that reads 2,000 files of 4 KiB six times: CPU seconds | 1.48 to 1.52 | 0.83 to 1.07 | 1.29 to 1.64 |
| Its first round, µs a file | 100 to 148 | 45 to 48 | 120 to 233 |
| Its last round, µs a file | 30 to 88 | 29 to 45 | 39 to 110 |

So a call costs about 50 µs of CPU on average, much as the hooks did. Floods and task lists get no filter.

## What no call can tell

Each pair makes the same calls, so both are refused, and `--output` settles it.

| must be refused | is harmless |
| --- | --- |
| A program reads its input and writes a new one over it | NetCDF looks at an old output and replaces it. Fortran opens an old log for update |
| `Path("override").exists()` | `Path("summary.csv").resolve()` |
| A flag that steers the results has gone | One that only slows the program has |

I had not expected the last to matter, and then most tests of resuming failed. They hold their programs back by a folder, which no earlier watch had counted. They now name it as an output.

Still unseen are the network, the system's own files, the interpreter that a `#!` line names, and the time of a file whose bytes count.
A cluster compares only what the resumed program meets again, and its records of 0.6.1 have only the files that that release saw.

## What a tester found

About 60 small programs were tried, most of them through a kill and a resume. All of a `--state` folder had been left out as an output, although users may keep their data there.
A changed file in it gave 397 for 200 or 400, with exit code 0. Now only Ledgerline's own subfolder is left out, as under `--out`.

Two of the misses above gave that wrong total too: a name that is only counted in the working folder, and an input that is renamed before it is read. The second has been fixed since.
A folder on `PYTHONPATH` that holds only packages counts by all its names, so a new log there stops a resume. These and the alarm are among [the known issues](../README.md#known-issues).
