# Users' files went with the earlier results

Found by a model testing fetches. A file saved in `ledgerline-previous/` was deleted, and so were the mask and the georeference of a user's own `depth.tif`.
An edited `report.json` went too, and so did another program's if it had `"format": 1`.

**Cause.** The folder was removed whole, and sidecars, reports and `tiles.jsonl` were deleted by name. Every field of a report has a default, so almost any JSON passed for a failed run's.

**Fix.** Files are deleted one by one, by their checksums, and whatever is left moves to `ledgerline-replaced/`. Sidecars move with a user's raster. Only the overviews and statistics of an unedited result are still deleted by name.
A report now has a checksum of itself. A hidden file for that would be lost by `cp out/*`, and comparing a report with its own reprint misses a changed number. Reports of 0.6.0 have none, so each is kept once.

**Tests.** `a_users_files_among_the_earlier_results_are_kept`, `sidecars_go_wherever_a_users_raster_goes` and `a_report_that_is_edited_or_another_programs_is_kept`.
