# Variables that differ between nodes

## The problem

Every node runs a Python script, so each has its own copy of every variable that a kernel names. [Two guesses](kernels-at-the-call.md)
watched them. One followed the word `random` through the source, and compared what it led to. The other checksummed around a
function's runs until that had taken 0.5 ms, so what it caught depended on the machine's load. A draw from `scipy.stats.qmc`
passed the first. A total that a kernel first adds to in step 21 passed the second, and was reported as 10,240 for 40,960.
Both runs exited with 0, and verified.

## Comparing is not enough

The plan was to hash what kernels name at chosen places, and to compare. Two cases beat it.

- That total is 10,240 on *each* of four nodes, since their shares are alike. All hashes agree, and the report is wrong.
- A work array differs between nodes, and is right.

So a node must also know what its own tasks change, and whether that matters. These are the rules.

| rule | how it is checked |
| --- | --- |
| what tasks read is the same everywhere | Every node digests it at every call. Numbers and text are compared at a function's first call, and are part of what a save must match. Arrays wait for the end, when it is known whether any node's tasks changed them |
| tasks change nothing that the script reads | A digest before and after each task, and the names in the `with` block, followed through live values |
| tasks overwrite no number, text or generator that tasks read | The value is compared with a snapshot. A count that is only added to is not read |
| what else they change is work space or a cache | A task is run on copies with the changes and without them, and must give the same bytes. It is also run twice, and must leave the same state |

A report's fields and the files of `write_file` are compared by name, in any language.

## Options for what tasks change

These were weighed against cases on paper, and only the last was built.

| option | why not |
| --- | --- |
| refuse every change | it refuses work arrays and caches |
| make arrays read-only unless the first run wrote them | it refuses work space that is first used late, and Numba compiles anew for read-only arrays |
| fill work arrays with noise before each task | a padded array's rim is set once by the script, and noise in an array of indices can crash compiled code |
| undo the changes for every task, and compare | it doubles the time of any program with a work array, and defeats caches |
| undo them for the task at hand, now and then | the task that sets a flag sets it again, so its node sees nothing, while other nodes read it unset |
| **the same, and for a kept copy of each function's first task** | chosen. That task came before the flag, and shows that it matters |

A function that never ran on a node with the change can't be tried there. So nodes report which functions they have cleared for
which variable, and the coordinator refuses one that no node has cleared.

Overwritten numbers could go through the same trials, which would allow a cache of one entry. But a trial samples, and
`peak = max(peak, h.max())` may matter only in a task that is not tried. They are refused, which is certain.

## What had to be left out of the comparison

Each would refuse a right program.

| value | why it differs | rule |
| --- | --- | --- |
| the path of an input | each machine of a cluster mirrors the files in a folder of its own | the agent names that folder, and it is taken out of all text |
| an integer that is an address | address space randomisation | it may differ if at every call, on every node that reads it, it points into memory that was placed at random |
| the state of Python's and NumPy's own generators | SciPy's frozen distributions hold NumPy's unseeded one | not compared, since a draw by a task is refused anyway |
| Numba's dispatcher | it pickles a UUID | the function inside is followed |
| a dataclass's unused field | `__init__` and `__getstate__` name every field | such methods are not followed from an instance |
| files, locks and other objects that can't be pickled | they are handles | only their class counts |

A start time that a kernel only prints is refused, although the run would be right. Nothing tells it from one that is added to a tile.

### The first rules for those were guesses

Each of these gave a wrong answer with exit code 0, and now has a test.

| guess | what defeated it | now |
| --- | --- | --- |
| text that starts with `/` is a path, and harmless | `f"/run/{os.getpid()}"`; `/data/monday` before a resume and `/data/sunday` after | as in the table. On one machine all text is compared |
| a variable whose first value is an address holds only addresses | a later value | as in the table |
| a large multiple of 8 may be an address, so saves ignore it | the time, rounded to an hour | saves cover it unless it is mapped, or under 1.5 GiB. A Python that is linked at a fixed address, as Debian's is, has its heap there, and a constant could be mapped on one node alone |
| no generator's state matters | a draw from a `deepcopy` | only the process's own two are left out |
| nothing matters below 24 levels | a linked list | deeper values are queued, and each is digested once |
| a function is its name, the names in it and its numbers | `n + 1` against `n - 1` | its bytecode is compared too |
| if a class's first object can't be pickled, none holds data | a `UserList` of a file, then one of a number | each object is tried |
| what can't be pickled is a handle | views of a dict or of memory | those are followed. A library's object with both data and a lock still passes |
| an array is its shape and its memory | a square array and its transpose | its order counts |

A temporary folder in a variable is now refused. An audit hook could have told which names `tempfile` made up, but a kernel can still
use such a name as a seed. From a function with `functools.cache` it is legal, since that is tested: the task is run again with a new one.

A save holds one hash of the list and the values together, so a new digest would have refused every earlier save with a path in it. The walk
keeps the earlier digest too, and accepts a save with either. A save of 0.3.0 resumed on 2 nodes and on 3.

## Processors

NumPy, BLAS and libm choose code by the processor. To pin the oldest code would slow every run and change stored results' bits.
To compare one sample always would refuse a mixed cluster for plain arithmetic. So nodes compare a sample of each such function that
kernels name, and of all if they use another library. Turning off NumPy's AVX-512 changed the samples of `exp`, `log` and `power`.
Turning off FMA in glibc changed those of `exp`, `sin` and `power`. Three of OpenBLAS's kernels gave three samples of `@`.

## Cost

The digests are in Rust, and the search for variables runs at calls 1, 9, 65 and so on. A call pays for about 32 items of
each variable, and samples a larger one. Around tasks, a value of n times 256 KiB is digested at every nth.

CPU time for a task with three tiles and an empty kernel, release builds in turn, on a busy machine.
Each figure is the best of three runs. The others were up to twice as slow, and once four times for the old build.

| variables that the kernel names | skipped by a call, before | now | skipped in a `map`, before | now | run, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0.58 µs | 0.63 | 27 ns | 29 | 1.0 µs | 1.0 |
| one number | 0.57 | 0.73 | 25 | 27 | 1.2 | 1.5 |
| three numbers, a function and an 8 kB array | 0.54 | 1.11 | 24 | 26 | 1.1 | 2.8 |

With the last kernel a call first took 2.5 to 3.3 µs, in a development build. Numbers and functions now keep their digest while
the variable has the same object. What that gained by itself was not measured.

A function with work space costs three more runs at its 1st, 16th and 256th task after the change, and three at the end. The first
schedule had powers of four, which would have doubled a run of ten long tasks a node.

## Wrong guesses

- That a copy of a task's arguments could be contiguous. Compiled code gets a block's strides from the grid, and would have left the copy.
- That the two runs, with and without changes, show any count. `n[0] += 1; h += n[0] == 150` gives the same bytes in both. Repeating the task shows it.
- That a variable could be digested once more when the block ends. Scripts reuse a name such as `t` for a time after the loop.

## What still passes

- A kernel that itself reads a clock or an unseeded generator, only in tasks that the audit doesn't sample.
- State that Python can't see: C and Fortran globals, files, and what a Rust closure captures.
- A change to a large value that is undone before the next digest, and misses the sample.
- An array that differs between two starts of a run, if no two nodes of one start differ.
