# Running a kernel when it is called

## The problem

A script that set `settings.dt = t` in its loop got 4950 alone and 9900 on nodes, and `verify` passed. A node ran kernels
later than their calls, on workers, and [a watcher](python-safety.md) was meant to notice changed state. It missed other
modules, dicts that hold a file, names inside `eval`, changes that were undone, `np.seterr`, the working folder, and all of C
and Fortran. Two workers also shared work arrays and file positions. No watcher can find all such state.

## The choice

The owner runs such a kernel on the program's thread before the call returns, so it sees what plain program order gives.
The engine has two lanes of ready tasks and one way to make room, so memory, cuts and replay did not change. A `map` is
walked whole before its tasks run. The program's thread takes its lane's work in every wait, since a long `map` can fill
the window.

First values needed a choice too, since a recipe was rerun at any later time.

| option | why not |
| --- | --- |
| make each `init` a task | it renumbers every task, so stored results no longer verify, and inputs would be saved |
| save version 0 | inputs are often most of the data, and the restarted script can make them again |
| **run it at the declaration, spill it, and rerun it when a restarted walk passes** | chosen. A restart pays for first values that it then overwrites |

## What the lost look-ahead costs

The machine was shared, with a load of 60 to 270 on 32 cores, and the examples' own times varied by a factor of two or
three. So the kernels were replaced by sleeps of 12 and 20 ms, which repeated to 1%. Seconds for the tasks, one worker a
node, median of three:

| | before | pure, so the audit's cost alone | at the call |
| --- | --- | --- | --- |
| heat, 16 blocks, 4 nodes | 2.96 | 2.97 | 2.99 |
| Cholesky, 8 x 8 tiles, 4 nodes | 0.76 | 0.83 | 0.88 |
| Cholesky, 16 x 16, 4 nodes | 4.62 | 4.70 | 4.78 |
| Cholesky, 16 x 16, 8 nodes | 2.48 | 2.55 | 2.99 |

Sweeps lose nothing. Cholesky loses 2 to 17%. A round trip is a hundredth of such a task, so the loss comes from running
in program order, and neither pushing inputs nor a copy of the program that walks ahead would win it back. Neither was
built. The example declares its kernels pure instead.

With real kernels on the busy machine, heat at the call was 16 to 23% slower than before in five rounds of medians, and from
5% faster to 18% slower when pure. Nodes in step probably feel each other's pauses more. Its example is pure
too. With 8 workers a node, conjugate gradients was faster at the call, 2.9 s against 4.9 and 1.9 against 2.7, since workers
no longer fight for the GIL.

A wrong guess: the ensemble's whole command took 60 to 90 ms longer, which was put down to the new checks of the source.
Timed alone, import and set-up took 26 ms against 30 before, and the tasks 0.10 s in both. A list of one task had gained
25 ms as well, with 18 syncs in place of 5, so that part is the launcher's.

## The other silent faults

| fault | options, and the choice |
| --- | --- |
| a kernel draws from a shared generator | The first call of each function is always run twice, and then calls for 2 ms more. That is one more task for each kernel and node: 9% of the shortest run above |
| a generator as an argument | Giving both of the audit's runs one copy would catch it, but also refuse a kernel that merely scales its own copy of an array. So only generators and iterators that several tasks get are checked |
| a kernel appends to the script's list | The watcher caught this and the audit can't. Refusing every change would refuse caches and work arrays, so only what the `with` block reads is checked, and only around a function's first calls |
| first values differ between nodes | Arrays are checksummed, and mapped files sampled. For a function, every node makes the first tile. This goes into the hash that nodes compare, and not the list's, so stored results still verify |
| `h = h + 1` | The source can't show whether `h.ravel()` copies. A function whose bytecode assigns to an output is looked at after each run, through its frame. Others pay nothing |
| two ways to combine shared a total | Each way gets a tile. For two rounds of one way, a new tile would depend on when Python frees a handle, so using both is refused |
| an export in a loop | Making every export a snapshot would silently change scripts that export first and compute afterwards. So writing both before and after is refused, and `snapshot` is new |
| only the first of three flows ran | Always going on after the block would break scripts that plot there. The script goes on only if its source might open another flow, and fails if it does. C has no source to read, so its flow ends at exit |

## On a quiet machine

The runs above were on a machine with several times more work than cores, and showed the examples 10 to 24% slower. So heat and Cholesky were
declared pure. On a quiet one, with one worker a node, the unchanged scripts took 0.95 to 1.08 times as long as before. With the default 8
workers, pure Cholesky took 1.54 s against 0.56 s at the call, and three times the processor time, as its workers fought over the GIL. The
declarations came out again.

## Outer variables that differ between nodes

An independent check had a kernel read `noise = np.random.default_rng().random(8)`. The run completed, with other values on
each node. Only the last of these options was built.

| option | why not |
| --- | --- |
| compare every variable that a kernel names | it refuses start times and uninitialised work arrays |
| the same, once the process has drawn without a seed | it needs hooks inside NumPy, and one harmless draw would bring those refusals back |
| give all nodes one seed | every run of an unseeded ensemble would be the same, or else `verify` could not repeat it |
| **compare what the source derives from any generator, and no kernel writes** | chosen. Seeded draws agree, so nothing has to know whether there was a seed |

The comparison comes when the block ends, since only a task's owner runs Python at a call, and an array may be empty when
the block begins. So the failure comes late. Names are followed without their scopes, which can only compare too much.

A kernel that loads a global or a closure's variable, never stores it, and shares it with a kernel that does, is refused at its
first run. A helper that both call may still keep a cache.

## Still open

- A kernel that reads a clock's time or a library's own draw from an outer variable, or what another kernel left in a container.
- NumPy's `exp` and BLAS on unlike processors. Comparing a probe would refuse scripts that use neither.
- A Rust program that calls `ledgerline::main` twice runs only the first on nodes.
