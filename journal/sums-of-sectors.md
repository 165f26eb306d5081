# Mending a file from the sums of its sectors

**Problem.** Only a file's whole hash was known, so each place in which two damaged copies differed doubled [a search](bugs/saves/many-bad-sectors-were-not-mended.md). It gave up at ten or 14 places.

**Decision.** Each copy has a CRC-32 of every 512 bytes beside it, which is 0.8% more. Where two copies differ, the sector that fits either machine's sum is right. The test mends 1,800 places in 1 MB.

| option | why not |
| --- | --- |
| the hashes that `chunks` keeps | Only a flood's inputs have them, and results don't. Damage in both copies of a chunk is also far likelier than in both of a sector |
| a sum for 4,096 bytes, 0.1% | Neighbouring bad sectors of two copies would share one, and need a search again |
| the sums inside the file | Programs are run from it, and 0.6 named it by the hash of all its bytes |

The file's hash still has the last word, so the sums are only advice. They are not synced, a full disk may go without them, and they are made while the disk writes the file.

**What stays of the search.** The one over BLAKE3's tree, for a file of any size, is gone. The small one remains for packing lists, which have no sums, for a file of up to 1 MiB that lacks them, and for a sector that is damaged in both copies. It tries ten places.

**Cost.** A file that 0.6 stored gets its sums at its first daily reading, which begins ten minutes after the agent starts. Until then, and in `salvage` of 0.6's disks, only blank sectors are mended in a file over 1 MiB, where 0.6.1 also mended a few flipped bits.
Making the sums as the agent starts would only shorten that wait. Sums need a sound copy, so they don't help two that are damaged already, or `salvage`.

**Tests.** `copies_with_many_damaged_places_mend_each_other`, `a_copy_without_sums_gets_them_from_its_scrub_and_they_go_with_it`, and those in `mend.rs`.
