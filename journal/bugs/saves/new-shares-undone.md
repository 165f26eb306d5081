# New shares were undone by a found save

**Who found it.** A model tracing a test of resharding that failed now and then, with slow syncs.

**How it showed.** The log said that a slow machine got a smaller share, and the run went on with equal ones.

**Cause.** The change came while the first save was written but had not committed. The restart searched the disks, and adopted that save together with its layout.

**Fix.** A coordinator that has changed the shares itself keeps them, and reshards the save that it finds.

**Test.** `new_shares_outlast_the_adoption_of_a_first_save_that_had_not_committed`.
