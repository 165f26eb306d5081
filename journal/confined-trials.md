# A trial runs in a confined fork

A trial runs a task again, to see whether it depends on what other tasks have left. It ran in the script's own process, and then put things back.
That bred [a skipped item in a loop](bugs/programs/trials-disturbed-the-script.md), [an old state in a kernel's file](bugs/programs/a-trial-rewrote-a-kernels-file.md) and [a false process id](bugs/programs/a-trials-process-id-was-another-nodes.md).
Two cases stayed open: a file that compiled code or a child wrote, and a deleted file that came back. Python hears of neither in time, so no way of putting back could close them.

**The rule.** A trial runs in a fork that can change nothing outside itself. So nothing is put back.

## How to confine it

| option | verdict |
| --- | --- |
| Landlock, with writes only in a private `TMPDIR` | My first plan. A probe showed that it stops a shell's write. But it denies in silence, so `os.system("model >out")` reads an old `out`, and a correct script is refused. And a kernel with a scratch file would lose the check that it has had |
| seccomp's notifications | They would tell of each attempt. But a process can have only one listener, and a resume's watch needs it |
| seccomp that kills at the first change | Exact, cheap and nearly everywhere. But a kernel with a scratch file has no answer |
| A mount namespace with overlays | Writes work, and stay private. But many containers forbid it |
| **Kill first, and then try the namespace** | chosen |

Neither sees what is open already. So the fork replaces every descriptor, and makes shared mappings read-only. Otherwise it would move the script's files on, feed its pipes and write its mapped arrays.

My first version gave a working folder inside `TMPDIR` no overlay of its own. That worked for root. But a user can't copy up a folder of root's on the way, so the trial had no answer.

**What is left.** *[Controls](controls-for-trials.md) have replaced this rule.* In the namespace, a write outside those two folders fails. A kernel that ignored such a failure of its child computed something else, and a correct cache was refused for it.
Now a trial has no answer if a process fails that it has started by `os.system` or `subprocess`. A child that hides its failure too breaks the rule for wrappers.

## What a fork breaks

| hazard | what is done |
| --- | --- |
| Other threads are gone, and their locks stay taken | If the only thread waits for a private lock with no time limit, it can never wake. `/proc/PID/syscall` shows that at once. Any other hang ends at a time limit, and the function is tried no more |
| An executor believes that it has idle threads. dask reads through one | Executors get new threads |
| BLAS and OpenMP pools | A flow holds them to one thread, so the fork needs none |
| Python seeds `random` anew | Its state is put back, or two forks would differ |
| A node that has had a child [waits 5 s before each save, and dies of SIGTERM](bugs/programs/a-cut-off-childs-value-was-saved.md) | What the fork has used is taken off the node's count. A signal during a trial ends the fork, and is judged then |
| A killed fork dumps core into the user's folder | Its limit on cores is 1 byte, which also stops a dump to a pipe |

A trial with no answer lets the kernel pass. To refuse instead would fail correct programs in Docker. Its price is that such a kernel is checked only by the audit and by `verify --recompute`.

## Cost

A flow of 1,000 small tasks with a work array, under plain `python`, makes 8 forks. A million tasks would make 12. These are the ranges of three alternating runs, on a virtual machine with a load of 70 on 32 cores.
0.6.1 was a release build and the new code a development build.

| script | one fork, median | the flow in 0.6.1: wall, CPU | now |
| --- | --- | --- | --- |
| NumPy alone | 17 to 21 ms | 0.03 to 0.04 s, 0.03 s | 0.15 to 0.24 s, 0.14 to 0.31 s |
| the same, and its kernel writes a file | 21 to 26 ms | 0.5 to 1.3 s, 0.15 to 0.26 s | 0.6 to 1.2 s, 0.30 to 0.37 s |
| with pandas, SciPy, xarray and 2 GiB of small arrays | 155 to 280 ms | 0.04 to 0.05 s, 0.04 s | 1.4 to 2.2 s, 1.3 to 2.1 s |

An earlier series had up to 780 ms for the large script. A probe had promised 5 to 12 ms for a fork with 1 GiB, but here the fork also has to run, and to give its pages back.
At first a kernel that writes was killed once in every trial, and a fork took 63 to 80 ms. Now the function remembers that it needs the namespace.

Looking at NumPy's state round each task adds about 0.13 µs. My first version, with two Python calls and a clock, added 0.8 µs.

## Why the audit stays in the process

The audit's second run also repeats a kernel's effects. It differs from a trial: it is the same task at the same moment, so a file that it overwrites gets the same content. A recovery repeats tasks in just that way.

| for a forked audit | against it |
| --- | --- |
| An appended line would not come twice in a run without faults | It still would after any loss, so no program could count on it |
| | The audit has 0.5% of the kernels' time. At 20 ms a fork, it would check one task in 4 s, where a kernel of 10 µs now has one in 2 ms |
| | Kernels that need a thread, a GPU or a server would lose it, as would those with files where namespaces are forbidden |

So [the manual says that a kernel may run twice](../docs/command.md#what-a-program-promises), and an error in the second run says so.
What it leaves in a variable [no longer reaches the script](one-script-in-every-way.md#a-list-that-kernels-fill-was-read-after-the-block).

The first call of each kernel was still audited however long it was. [That has a bound now](what-the-audit-may-cost.md).

## What went

The copies of files, the gate for pure tasks, the careful restoring of containers, and the lists of names by which a cached function was judged safe to call early.
My first replacement for those lists compared a fresh result with the remembered one. That refused a script which keeps its settings in a cached object, so it now compares two fresh results.

**Tests:** `python/tests/test_no_trace.py`.
