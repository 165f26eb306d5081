# Copies with many bad sectors did not mend each other

*Superseded by [sums-of-sectors](../../sums-of-sectors.md).*

**Found by** the model that [widened the search](neighbouring-damage-was-not-mended.md), as its bound: two copies were not mended if their damage alternated more than ten or 14 times.

**Cause.** Only the whole file's hash is known, so each place in dispute doubles the search.

**Fix, for the damage that comes in numbers.** A failing disk loses many sectors, and so does a write that never reached it. Both read as zeros. The search now first takes every blank sector from the other copy, which needs no try, and disputes only the rest.
If that fails it runs as before, since a sound sector may be blank.

**Tests.** `any_number_of_sectors_may_be_blank_beside_some_flipped_bits`, `a_sector_that_is_rightly_blank_may_be_damaged_in_the_other_copy` and `small_copies_with_many_blank_sectors_mend_each_other`.

**Cost.** Copies that can't be mended are searched twice.

**What stays.** Where both copies read well and differ, nothing stored says which is right. With n such places there are 2^n files that fit both, and only the hash tells them apart, so any search that beats trying them would break BLAKE3.
A list of hashes beside each file would lift the bound for new files. That is a new disk format, and was not built. `known_issue_copies_with_many_damaged_places_mend_each_other` stays.
