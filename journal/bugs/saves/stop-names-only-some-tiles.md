# A stop named only some of the lost tiles

Known, and shown by a model that tried the known bugs: a script read one value, declared eight tiles, and lost all its disks. The report named
only the first tile. A node learns the names by walking the list, and can't pass a `flow.read` whose value is lost.

| keep in the record | why not |
| --- | --- |
| the names | a megabyte for 80,000 tiles, written three times for each save |
| all values read | a flood reads at each step, and declares nothing after |
| **the values that come before some declaration, up to 16 KiB** | chosen |

A node reports those before a save that has such a tile, and gets them back in its order to start. A program that declares its tiles first pays
nothing. If the walk is cut short all the same, the error says that more tiles may be missing. The simulator demands every declared name unless the record was lost.

One large read before eight tiles still hid them all. So the record also keeps the names of the tiles that come after the bound, up to 16 KiB between the nodes,
and adds them when a walk is cut short. They are filed under the node that declared them, and may include some of a save that never committed.

Tests: `python/tests/test_lost_saves.py`. Its expected failure is 4,000 tiles after a large read.

**Lifting the bound on the names** passes that test, and was not kept. A flood declares tiles for each snapshot, so with 100 snapshots of 2,048² cells its record reached 528 kB. At the 10,000 that a scenario may have, the registry would write
50 MB three times for each save. No bound can cover every program: when all disks are lost only the record is left, and names that depend on a lost value can be any text, of any length.
