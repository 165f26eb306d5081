# `cancel`, `rm` and `wait` did not wait for the store

Models testing clients' histories and buckets found these. `cancel` followed by `rm`, or by the same `submit`, lost the save with no fault at all. `wait` gave 0 for results that the store had refused.

**Cause.** The last upload began behind the commands' backs, and none of them looked at it.

**Fix.** An ended run with unstored work has a *backlog*, and the leader alone says how long it is waited for: until four failures, or one failure and a minute, or the run's stall timeout.
`wait` and `cancel` then exit with 1. `rm` and a repeated `submit` are refused, and name `rm --force`, which never touches the store.

Three cases must not be held up. A run that failed for missing tiles has nothing to give, and repeating its command is the way out. A run whose store was taken over has no backlog,
so `rm` works, and `wait` gives 1 only if it fetches nothing. `fetch` promises only the fetch.

A new state such as `storing` was weighed. It would have kept results from being fetched while a store is away.

**Tests.** `cancel_rm_and_a_repeated_submit_wait_for_the_last_save_to_be_stored` and `results_that_can_not_be_stored_fail_the_wait_and_are_removed_only_by_force` failed before.
Two older tests expected 0 from a hung and a full store, and now expect 1.

**Two regressions.** A model testing this fix found that a run which was cancelled while it lacked tiles held its store until `rm --force`. It now counts as lost too, and
`a_run_that_was_cancelled_for_its_lost_save_does_not_hold_its_store` failed before. It also found that `rm --force` was missing from the requests whose late copies are refused.
