# Kernels' undeclared state

A kernel that depends on more than its tiles and arguments can give other bits on nodes than on one machine. The audit runs a task twice in one process, so it misses whatever is constant there.

## What no check can catch

Take a compiled kernel that adds 1 to its tile, and adds 2 instead if two things hold: its input equals one value, and some state of its process is set. The state may be a variable in a library, or the processor's model.
For any check that leaves one task unrepeated, choose that task's input as the value. All that the check sees is then as in a correct run, and the result is wrong.

To compare the processes' memory instead would refuse correct programs. Addresses, caches and work space differ between nodes, and whether a kernel's result depends on them is undecidable.

So a complete check runs every task again, in order and in one process. That is `verify --recompute`.

## Two cases that are closed

Both were found by a model that read the history.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A kernel added its process id. After a resume the run completed | The trial for that came at the list's end, in a process that had not run the kernel | It also follows the kernel's first task on each node | `test_a_process_id_is_refused_before_a_save_can_hide_it` |
| The 30th `jitclass` object in a list held a random number | Only the first 16 are watched | The nodes compare the first numbers of all the others | `test_the_last_of_many_compiled_objects_is_compared` |

## Running a task on other nodes

I built this and took it out. Every node ran the first task of each Python, C or Fortran kernel on tiles of zeros, and the nodes compared the outputs. That needs no transfer.

| program | without it | with it |
| --- | --- | --- |
| Data that differs behind a C library's handle | wrong | its test passes |
| A C global that one kernel leaves for another | wrong | its test passes, but only since the extra run sets the global on every node |
| A correct ensemble, whose members each work in a folder of their own | right | fails, as four nodes use the first member's folder at once |
| A correct kernel that takes steps of a length in its tile | right | hangs on the zeros |

It would also add one member's time to every ensemble. Real inputs would cure the hang, but not the folder. A sandbox would cure both, but it stops a kernel at its first file, and kernels that wrap a model are the ones with hidden state.

Trials have [such a sandbox](confined-trials.md) now, with private files. It would make a third try possible, on real tiles. That would still be a sample, so I did not build it.

## NumPy's state

Two of the open cases lie where Python can see them.

| state | option | verdict |
| --- | --- | --- |
| `np.seterr` in a kernel | Fail the task | `np.seterr(all="ignore")` as a kernel's first line is common, and harmless |
| | Run each task in a copy of its context | A script's own context variable would lose a kernel's change in silence, where it is refused now |
| | **Put the setting back after the task** | chosen. Every task then has the script's setting, on any node |
| the global generator | Fail a task that changes it | A kernel may seed it first, and a library may draw a number that reaches no tile |
| | **Try such a task with two seeds** | chosen. It is tried at the 1st, 16th and 256th task that moves the generator, on the tiles as that task left them |

The second is still a sample. It misses a draw that only one task's inputs lead to. A task's look at the generator is one word of its memory, since `get_state` copies 2.5 KB.

**Tests:** `python/tests/test_hidden_state.py`. Its two cases in C assert that `verify --recompute` finds them.

## A wrapper's hidden failure, and a child's ignored exit code

I checked both arguments again, with one new tool in mind: a seccomp filter can show a supervisor every `execve` and `exit` below it. So it could know of each failure. But knowing does not help.

| wrong program | correct program that makes the same system calls |
| --- | --- |
| `flow; ./absent \| cat`, where `absent` was to run the real flow | the same line, where `absent` is an optional report |
| A kernel counts the lines of a child that SIGTERM has ended | A kernel that reads enough, and has `timeout` or a pool end its child with SIGTERM |

Only the author knows which is meant, and the exit code is how the author says it. Any rule that fails the left column fails the right one.
What can be had is built: [a mark](bugs/programs/a-program-killed-before-its-flow.md) for each program that loads Ledgerline, and [a wait of 5 s](bugs/programs/a-cut-off-childs-value-was-saved.md) after a child's end.

So all three are now [a program's promises](../docs/command.md#what-a-program-promises). The tests assert that a program which keeps them is safe:
`a_wrapper_that_reports_a_failure_after_its_flow_leaves_no_results` and `test_a_kernel_that_checks_its_childs_exit_code_keeps_nothing_however_late_its_own_signal_is`.
