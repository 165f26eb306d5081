# Signals under the watch

**The problem.** A call that waits for seccomp's listener counts as blocked until the listener has taken it. So a handler without `SA_RESTART` can fail `stat` with `EINTR`.
0.7.0 [had three remedies](hearing-what-a-program-opens.md), by the signal's number: none, a forced `SA_RESTART`, and tracing. A model testing users' programs broke each.

| remedy | what broke |
| --- | --- |
| none, for SIGTERM and its like | `exists` said no in 3 of 40 helpers |
| a forced restart | an alarm under `strace` never broke off a `read`, and SIGCHLD never did |
| tracing | Linux doesn't drop ignored signals for a traced process, so a child's end cut a `write` of 1 MiB at 64 KiB. The leak checker failed. A traced wrapper's pipe could not be closed |

| option | verdict |
| --- | --- |
| A flag that makes the whole wait uninterruptible | A probe of Linux 7.3 found none beyond `WAIT_KILLABLE_RECV` |
| Trace, and block what the process ignores | Not built. It needs a copy of each thread's mask, and debuggers stay shut out |
| Leave handlers alone, and undo a wrong `EINTR` when the handler returns | Not built. The frame has lost the call's number, and the C library has no fixed code from which to read it |
| **Restart always, and break a call off when the handler returns** | Chosen. The frame of a restart has the call's number and arguments |

**How it works.** Every handler gets `SA_RESTART` and `SA_SIGINFO`, and the listener hears `rt_sigreturn`. If the program had not asked for a restart, and the frame is that of a call which
waits, the frame gets `EINTR`. No signal is special any more.

0.7.0 had turned this way down, since a signal just before a call can leave the same frame as a restart. That is so. But it only matters if the program can't expect `EINTR` there.
So only the calls of signal(7) are broken off, and only with arguments that let them wait: no plain file, no `O_NONBLOCK`, no `WNOHANG`, no waking `futex`. `ioctl` is left out, since its arguments don't tell.

**Which handlers had asked?** That must follow forks, and be shared by threads.

| where to keep it | verdict |
| --- | --- |
| A table in the supervisor, by process | It never hears of forks or ends, so it would guess at parents, and grow |
| An unused signal in the handler's mask | It can't be seen in a thread that blocks nearly all |
| **One bit for each signal in the soft `RLIMIT_RTTIME`** | Chosen. Linux copies it just as it does handlers. SIGKILL's bit keeps it above a thousand years |

A program that saves an action and sets it again would hand our `SA_RESTART` back as its own. So `SA_EXPOSE_TAGBITS`, which does nothing on x86-64, marks it.
`siginterrupt` hands back the same bits and means them. It is told apart since it asks and sets with no `sigaction` between.

**What is left.** A program that reads its flags back sees these three. A model testing this design found the cases below. 0.7.0 was right in each.

| the program | under the watch | why |
| --- | --- | --- |
| is not dumpable, has a user other than root, and then sets two handlers without `SA_RESTART` | may crash. With a timer of 1 ms and 1,500 children it did in 4 runs of 4 | Its handlers stay as they are, so a second signal can fail `rt_sigreturn`. A filter can't leave out one process |
| sets a handler, and then stops being dumpable | gets restarts | Its frames can't be edited |
| asks for an action, and at once sets it with the flags that it got, even for another handler | gets restarts | That looks like `siginterrupt` |
| sets a handler again from within it, with `SA_RESTART`, or raises its soft `RLIMIT_RTTIME` | gets restarts | The mark is gone when the handler returns |
| writes to a pipe that has room | got `EINTR` for 4 signals of 17,254 | The signal came just before the call |
| has a timer of 20 µs | had not ended a loop of 2 s after 15 s, in one run of a development build | A handler's return takes about as long |

Two more are mended. A handler that closed the descriptor being read caused `EBADF`, so a descriptor that is gone now counts as one that waits.
And an `open` of a named pipe is broken off only if its flags let it wait.

## A listener that never blocks

One thread looked at every path, so 32 threads read 400 remote files in 20.9 s for 1 s, and a program's own FUSE server waited for the listener that waited for it.
Now a thread that takes a call first sees to it that another is free. No lock is held during a look.

A signal must also break off an `open` on a silent mount. My first version let the call go on after 2 s. It still hung: Linux has a second look-up of a name wait, uninterruptibly, for the first, which was the listener's.
Now the listener's thread gets a signal too. What it then sees is worthless, so a resume is refused until `--unwatched`.

**Cost.** Three alternating runs on one node, under a load of 190 on 32 cores. 0.7.0 was as installed, and the new code a development build. CPU time was not taken.

| µs for | 0.7.0 | now |
| --- | --- | --- |
| a `stat` | 12 to 14 | 15 to 21 |
| a handled SIGUSR1 | 11 to 15 | 16 to 22 |

**Not done.** The supervisor still traces a wrapper for an instant, to close its end of a filter's pipe. To let filters finish after the program would move a node's last report behind its own end.

**Tests:** `python/tests/test_as_if_unwatched.py`.
