# Arguments from a program's own allocator had no bound

Known since [the window was first narrowed](../../memory-outside-tiles.md). 600 waiting tasks with 1 MiB each took 600 MiB under `--memory 32MiB`.

**Cause.** The window measured only what `malloc` had handed out.

**Fix.** It also counts the resident memory that is neither `malloc`'s nor a tile's. That is enough for an allocator that unmaps what is freed.

Most keep it, so the tasks seem to give nothing back, just as when the program builds a table of its own. To narrow the window then would slow that program. To leave it would add 32 MiB in each round.
But with such an allocator more tasks fit into the next round before the same growth. After two such rounds the window stays at that number of tasks, and at least 64.

**Cost.** One read of `/proc/self/statm` with each measurement, within the same share of the time. A program that grows by 64 MiB outside `malloc`, while its waiting tasks grow too, may keep a narrower window.

**Tests:** `own_allocator.rs`.
