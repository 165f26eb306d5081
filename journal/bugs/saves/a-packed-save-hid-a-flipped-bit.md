# A bit that flipped in memory replaced the good packed save

A model reading the code suspected it, and a model testing saves showed it. A smooth tile changed in memory after its digest was taken. The save committed on both disks and freed the one before, and the node's next loss ended the run.

**Cause.** The backup checks plain bytes against the digest, but packed ones only against a trailer that the owner makes from whatever it has packed.

**Fix.** The owner unpacks each frame while it is in the cache, and hashes that. If the digest differs it saves the tile plain, and the backup refuses it as it always did.
Hashing the bytes before packing would be cheaper, but would miss a fault of the codec, which now costs only room. Checking at the backup needs frames to be put together from pieces.

**Cost.** One unpacking and one hash for each packed version. It was not measured.

**Test.** `a_tile_that_has_changed_in_memory_since_its_digest_gets_no_second_copy` failed before.
