# Memory outside tiles

## The problem

`--memory` bounded tiles only. With 32 MiB, 600 reads of a 1 MiB tile took 680 MiB on every node, and 600 tasks with a
1 MiB argument took 630 MiB. The log of reads was one vector, cloned into every cut and written inside every manifest,
so saving it took quadratic time too. The window counted tasks, whatever they held.

## The log of reads

| option | why not |
| --- | --- |
| Drop values once a save has passed them | A restarted program runs from its first line, and needs every value again |
| An append-only file of its own, beside the saves | It needs its own copying to backups, repair and deletion |
| Segments as versions of a hidden tile | They would count against `--memory`, and a task that just fits would no longer run |
| **Segments beside the versions** | Chosen |

A segment holds whole values and never changes. The store addresses bytes by digest, so it writes and sends each once
with no new code, and the spill file takes the old ones. The unfinished tail stays in the cut. That made the migration
small: a version 1 cut is one whose tail is the whole log.

Not writing the log again was not enough. Each save reads back what it reuses, which is quadratic too. Segments were for a time
checked in turns, so that the reading grew with the logarithm of the log's length. That left [rot unmended](bugs/saves/rot-late-in-a-log-of-reads.md), and is gone.

## Arguments

The first plan was a declared size for each kernel. It would have needed code in three languages, and it misses the
usual way to pass data in Rust, a `move` closure, whose heap memory nobody can ask for. So the node measures the heap.

- Resident size won't do. `malloc` keeps freed memory, so each round would start from a higher level.
- `mallinfo` walks the free lists, so it is called for at most 0.5% of the time, or when peak memory has grown by 4 MiB.
- The first controller halved the window at each high reading and doubled it at each low one. A program that merely
  builds a large table would have crawled through 28 readings. Now the walk waits once for its tasks, and what they
  give back says how many fit. If they give nothing back, the window stays as it was.

## Results

Peak resident memory of the largest process, with `--memory 32MiB`, in a test build. Each figure is one run of 600 rounds
of 1 MiB. The figures before the change are those above.

| what | 2 nodes, saving every second | alone |
| --- | --- | --- |
| reads | 32 MiB | 16 MiB |
| arguments | 52 MiB | 9 MiB |
| captured values | 66 MiB | 10 MiB |

The same from Python on 2 nodes: 600 rounds took 1,259 MiB with reads and 574 MiB with arguments before the change. After it,
1,500 rounds took 58 MiB with reads, and 100 MiB with the arguments of a pure kernel.

Looking for more of the kind found `write_file`, whose bytes waited in node 0's memory until the end, twice over. They
now wait in a temporary file, as does the log of reads of a program that runs alone.

A program with its own global allocator is not measured, and keeps the window of 16,384 tasks.
