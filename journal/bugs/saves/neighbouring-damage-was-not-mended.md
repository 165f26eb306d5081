# Copies with neighbouring bad sectors did not mend each other

*Superseded by [sums-of-sectors](../../sums-of-sectors.md).*

**Found by** a model testing the operator's tools. Results were called lost if sector 10 was bad in one copy and 11 in the other, or if six bits had flipped in each. `cluster salvage` mended no packing list.

**Cause.** Only the whole file's hash is known, so each choice of sides is tried. Touching stretches counted as one, and so did the nearest beyond ten.

**Fix.** Stretches are split at sectors, and the most aligned borders are the last to be joined. Small files get 14 stretches. Packing lists go through the same search.

**Tests.** The two in `blobs/src/mend.rs`, and `packing_lists_that_are_damaged_in_different_places_mend_each_other`.

**What stays.** Each stretch doubles the search, so there is a bound. Lifting it needs a hash for every sector on disk. Damaged copies are kept in any case.
