# A deleted save came back without its bytes

**Found by** the simulator, as one of [three seeds in a million](old-records-in-a-million-seeds.md): 810134597 with the focus `registry`.

**How it showed.** A run that had never committed a save lost its record. The search found a whole set of manifests, one tile had no bytes, and the run stopped
for it. A record in doubt can't know that a save was never called saved, so the stop was right for what the disks showed.

**Cause.** The save had been abandoned. Its disk removed the manifest and synced the folder. The sync failed, and the room was freed all the same: a comment said
that checksums would keep such a save from being used. They do, but only after the search has chosen it. A power cut then brought the manifest back.

**Wrong guess.** We first looked in the coordinator, for a rule that would let it give such a save up. There is none that is safe. The trace had the answer in two lines: the
same folder listed no save, and a little later listed that one again.

**Fix.** `Store::judge` holds the removed manifests, and so their room, until a later verdict's sync succeeds. The cost is one save's room on a disk whose syncs fail.

**Test.** `an_abandoned_save_keeps_its_bytes_until_its_deletion_is_durable` failed before, and the seed no longer stops for that tile.

**After a restart.** A node that dies between the removal and a good sync leaves its successor no trace of the manifest. Syncing the folder whenever a store opens would cost a flush
before each recovery. So the successor syncs it once for each inherited file of tiles, just before it first writes or trims there, which a restore never does.
The test is `a_half_deleted_save_keeps_its_bytes_when_its_node_restarts`.
