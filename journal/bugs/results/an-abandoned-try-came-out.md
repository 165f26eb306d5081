# Exports of an abandoned try came out with the results

Found by a model testing copies of saves, and by one testing users' programs.

A run had early exports and no save. It was cancelled, and resumed on three nodes in place of four, and its list followed the count. With a name for each part, 4 of its 34 files were of the first try, with exit code 0.
With one name it became `complete`, lost its saves, and could never be fetched. In another run, a machine in the wrong time zone named a file differently. That part was withheld, and came out once the mended run was complete.

**Cause.** Every early part that a run had ever handed in went into its results. Nothing tied a piece to the list that had made it.

**Fix.** [Each early file has an origin](../../origins-of-exports.md), and only those count that the completed list names. `fetch`, `run`, the page, a bucket, salvage and the leader's check before `complete` all go by that.

**Tests.** `the_exports_of_a_list_that_was_given_up_stay_out_of_the_results` and `of_two_tries_only_the_listed_one_counts_and_until_then_they_must_agree`.
