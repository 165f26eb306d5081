# Two doubts about the tests

## The frozen node behind a wrapper

Under load, a killed node was once still alive when its recovery was counted. Its supervisor waited 2 s for killed descendants, and later 30 s, and then let go of the
node's folder. Any such limit lets two processes write one folder.

The supervisor now waits until it has no child. A test makes that certain without load: it traces a child, which then can't be reaped, and checks
the folder's lock 35 s after the kill. Release 0.2.0 fails it.

Waiting for ever has one trap. A helper started through `sudo` can't be killed, and would hang the run without a word. When only such processes are left,
the supervisor gives its host the program's status and stays behind with the lock. The run can end, and a successor is told that the folder is busy. No test covers that
path, since it needs a second user and a setuid program.

## The fault test that ran for over ten minutes

The guess was load, or a client command with no time limit. It was neither. With `--durations`, on a machine with a load of about 80 on 32 cores:

| test | seconds |
| --- | --- |
| all disks are slow | **654** |
| the leader's disk hangs | 95 |
| any other | under 85 |

The slow-disk test had its verdict after 103 s. The rest was its tidying: `umount` writes what is unsynced, even with `--lazy`, and did so at the device's 1 MB/s, for three minutes on each of three disks in turn.
The process was in `wb_wait_for_completion`, and no agent was alive. The test now ends the device before it unmounts, and takes 108 s. Its workload, limits and assertions are as they were.
