# Snapshots let one slow disk stop all saves

A model testing copies found it. With one disk of 0.25 MB/s, a flood with snapshots made no save in 63 to 100 s, and its node stayed on that machine beside an idle one.

**Cause.** A save waits for the node's early parts, which its agent synced. The node's own meter saw an idle disk. A neighbour's part also waited without end for its copy there, so the save seemed to wait for more than that machine.

**Fix.** The node syncs each early part itself, under its meter. A sick machine is left once a save waits for any part that needs it, whoever has found it sick. A copy of a file that a sick machine has not taken in 2 s goes to the next machine.

**Cost.** The sync comes before the part is hashed, and not after. Exports go round the disk only in that their node leaves it, which `--balance never` forbids.

**Test.** `test_a_flood_with_snapshots_goes_on_saving_beside_a_slow_disk`.
