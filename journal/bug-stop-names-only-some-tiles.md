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

Tests: `python/tests/test_lost_saves.py`. Its expected failure is 4,000 tiles after a large read. No bound would cover every
program, short of computing the lost values again.
