# A damaged copy of an input is blamed on the program

**Found by** a model testing the core. One machine's copy rotted, and the run failed with "nodes walk different lists". A resume completed. It [has since been fixed](a-damaged-input-was-blamed-on-the-program.md).

**Cause.** Walks are compared at once, and copies are checked only before something is kept.

**No fix was built at first.** The failure could wait for a round of vouching. But a leader that is lost meanwhile would forget the mismatch, so it must first go into the record.

**Test.** `a_damaged_copy_is_named_in_place_of_the_mistake_that_came_of_it`.
