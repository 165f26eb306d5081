# Small tiles took `--memory` once for each size

**Found by** a model testing the core. Twelve arrays in turn, each in tiles of its own size from 4 to 28 KiB, held 325 MiB under `--memory 32MiB`.

**Cause.** The pool keeps freed blocks by size, and gave back only those of whole pages, from 32 KiB up. There are over 50 smaller sizes.

**Fix.** Each time it has taken another MiB, the pool counts the idle small blocks. If they pass its slack of 16 MiB, it sorts them by address and gives
back every page that holds no live block. Blocks that it gave back before take part, or a page between an old and a new idle block would never go.
The test is `small_tiles_of_many_sizes_in_turn_take_the_memory_of_one`, which held 450 MiB for 32 before.

Leaving small blocks to `malloc` would be shorter. But the walk sizes its window by the heap, which it takes to hold only tasks' arguments.

**Cost.** One sort of the idle blocks for each 16 MiB that changes size. Live blocks that are scattered among idle ones still keep their pages.
