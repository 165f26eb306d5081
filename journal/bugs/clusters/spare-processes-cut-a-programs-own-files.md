# Spare processes cut a program's own files

Found by a model testing the core under faults. Both runs ended with exit code 0, and their tiles were right.

**A keeper.** A script of one node had `with open(path, "w") as f, ll.Flow()`. Its keeper's machine was drained, and 485 of the file's 1,282 bytes were then zeros.
A keeper was the user's program, run up to its flow. So each new one opened the file again, and never wrote it.

**An understudy.** A machine was silent for under 2 s. Its node's understudy began a Fortran kernel that overwrites a file, and was killed when the machine answered. The task was long finished, so nobody ran it again, and the file stayed empty.

**Fix.** A process that will never walk the list, or may be thrown away, doesn't start a user's program. On a cluster a keeper is the agent's own executable, as the copier of a stopped run already was. Only task lists and floods get understudies.

Sparing only the runs with an `--output` would have kept more understudies. But a program needs no option to write to a path outside its working folder.

**What it costs.** A compiled program with no inputs recovers from a silent machine about a second later, which is half of the wait before the machine is given up. Other programs had no understudies. Keepers start sooner, and take less memory.
A cluster that is still on the protocol of 0.7.0 starts the program for keepers, wherever the agent or the leader is of that release.

**Not fixed.** A node that wakes after it was replaced can still begin a kernel, and [empty its file](a-woken-node-empties-a-kernels-file.md).

**Tests.** `a_keeper_does_not_start_the_program` and `a_program_gets_no_understudies`.
