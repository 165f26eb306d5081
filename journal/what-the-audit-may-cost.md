# What the audit may cost

**The problem.** The audit has 0.5% of the kernels' time. But each thread also reran its first call of every Python, C or Fortran kernel, however long that was.
Four members of 10 s on four nodes took 20 s. Rust kernels, and so floods, never had that rule.

**The rule.** A thread may spend 0.5 s in all on rerunning first calls, and 2 ms more for each kernel. Everything else is earned at the audit's share.
The first run shows how long the second would take, so the choice is made between them. If a kernel's first call is too long, its second gets the same chance, since the first may have compiled it.

| option | against it |
| --- | --- |
| Only node 0 reruns a long call | It saves CPU time, but the ensemble still waits for that node |
| Rerun it on an idle node, or at the end | An ensemble with a member for each node has no idle node, and ends when its members do |
| A head start of 20 ms | On a busy machine a quick kernel's first call takes longer than that, so whether a wrong program is refused would depend on the load |
| A head start for each kernel | Ten kernels of 0.4 s would cost 4 s |
| **0.5 s for each thread** | chosen. It is about what starting Python with its libraries takes |

**What is lost.** A long kernel that reads a clock or an unseeded generator is now found only once it has earned a rerun, after 200 calls on one thread, or by `--audit 1` and `verify --recompute`.
Shared generators, NumPy's global one and changed variables are found by other checks, which need no audit. A first call that changes a tile which it may only read still fails, since that takes only a hash.
