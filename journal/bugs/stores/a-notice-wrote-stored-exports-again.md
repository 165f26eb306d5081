# A notice stored nothing while it wrote stored exports again

**Found by** a model testing copies. The store had 320 MB of exports and took 10 MB/s. The new save was under 1 MB, and 25 s of notice did not store it.

**Cause.** No two saves in a store share a file, so that rot spoils only one. The manifest waited for those second copies.

**Fix.** An upload first writes what the store lacks. It then renews the other files, but only until a machine is on notice, also in the middle of the upload. The manifest names the old files for the rest.

**Cost.** After a notice the two stored saves share exports, until the next ordinary upload. Results that are stored on notice leave the save before them in the store.

**Test.** `a_notice_writes_no_export_again_that_the_store_has`.
