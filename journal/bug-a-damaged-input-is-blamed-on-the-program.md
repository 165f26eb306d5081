# A damaged copy of an input is blamed on the program

**Found by** a model testing the core. One machine's copy rotted, and the run failed with "nodes walk different lists". A resume completed. This is open.

**Cause.** Walks are compared at once, and copies are checked only before something is kept.

**No fix was built.** The failure could wait for a round of vouching. But a leader that is lost meanwhile would forget the mismatch, so it must first go into the record.

**Test.** `known_issue_a_damaged_copy_that_parts_the_walks_is_named`.
