# Mending a file from the sums of its sectors

**Problem.** Only a file's whole hash was known, so each place in which two damaged copies differed doubled [a search](bugs/saves/many-bad-sectors-were-not-mended.md). It gave up at ten or 14 places.

**Decision.** Each copy has a CRC-32 of every 512 bytes beside it, which is 0.8% more. Where two copies differ, the sector that fits either machine's sum is right. The test mends 1,800 places in 1 MB.

| option | why not |
| --- | --- |
| the hashes that `chunks` keeps | Only a flood's inputs have them, and results don't. Damage in both copies of a chunk is also far likelier than in both of a sector |
| a sum for 4,096 bytes, 0.1% | Neighbouring bad sectors of two copies would share one, and need a search again |
| the sums inside the file | Programs are run from it, and 0.6 named it by the hash of all its bytes |

The file's hash still has the last word, so the sums are only advice. They are not synced, a full disk may go without them, and they are made while the disk writes the file.

**What stays of the search.** It serves packing lists, which have no sums, a sector that is damaged in both copies, and a file that 0.6 stored. That one gets its sums only at its first daily reading.

At first the search was kept only for files of up to 1 MiB, since each try hashed the whole file. That lost what 0.6.1 could mend: a few flipped bits in each copy of a large file, just after an upgrade or in `salvage`.
Making sums as the agent starts would not have helped, since they need a sound copy. So a try again hashes only its new pieces of BLAKE3's tree, in 25 lines that share the rest with the small search. It parts 10 to 14 places, as 0.6.1 did.

More places than that can't be told apart without sums: the file's hash is the only evidence, and each place doubles the tries. Near ones then count as one, which mends any damage that lies in so many stretches.

**Tests.** `copies_with_many_damaged_places_mend_each_other`, `a_copy_without_sums_gets_them_from_its_scrub_and_they_go_with_it`, `copies_of_any_size_without_sums_mend_each_others_flipped_bits`, and those in `mend.rs`.
