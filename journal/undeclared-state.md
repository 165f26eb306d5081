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
