# A failed member cost the last complete results

Found by two models, one following up the journal's own admissions and one testing flood studies. After an ensemble had lost a member, the next command deleted
`ledgerline-previous/`, and still said that the last complete results were there. An ensemble that was continued in place also stranded the failed member's state.

**Cause.** A starting run took a `tiles.jsonl` beside older results for the sign of a kill before their deletion. A run that fails in part leaves just that. And the state stayed in place
as an input, beside a report that did not list it.

**Fix.** One function deletes earlier results, and it is given the report of those that replace them. If that has an error, it deletes only a failed try with the very same files.
Results that failed in part go aside to `ledgerline-previous/ledgerline-partial/N/`. If such a run has replaced some of its inputs, the others go aside too, so that yesterday's `max_level.tif` can't
pass for the failed member's. Otherwise they stay, with a second name aside.

| option | against it |
| --- | --- |
| Delete the failed try when the next starts | It may have 49 of 50 members, and the next may fail outright |
| `ledgerline-previous-1/` and so on | That is also what a user would call a copy, report and all, and it would be deleted |
| A reserved name inside `ledgerline-previous/` | chosen. Differing failed tries pile up until one has no error |

**Tests.** `only_a_run_with_no_error_deletes_earlier_results` and `earlier_results_are_whole_after_a_run_that_read_them_has_failed_in_part`.
