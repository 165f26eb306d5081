# A run deleted the results of another run in its subfolder

**Found by** a model testing the clients. An ensemble was in `out`, and one member was solved again into `out/q`. The next run into `out` deleted that run's maps, and left its `tiles.jsonl`.

**Cause.** The maps had the names and the bytes that the ensemble's report listed.

**Fix.** A subfolder with a `tiles.jsonl` of its own is another run's, and none of its files is moved aside.

**Test.** `results_stay_that_a_later_run_has_left_in_an_earlier_ensembles_folder`.
