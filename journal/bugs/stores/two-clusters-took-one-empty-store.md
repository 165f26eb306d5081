# Two clusters both accepted a run for one empty store

**Found by** a model testing the store. Both commands got exit code 0, and one run stored nothing.

**Cause.** A run claimed its store only after its commit, so that a failed submission would oust nobody. A lock put one cluster's submissions in turn, and nothing did so for two clusters.

**Fix.** An empty store has no run to oust, so it is claimed before the commit. The loser is judged again as the later submission.

**Test.** `of_two_clusters_that_want_one_empty_store_at_once_one_is_refused` holds both claims at a gate.
`a_claim_that_fails_at_the_submission_is_made_before_any_upload_is_due` now uses a store that has a run, since an empty one that takes no claim takes no submission.

**Cost.** If the leader dies between the claim and the commit, and the client gives up too, another command needs `--fresh` for that store.
