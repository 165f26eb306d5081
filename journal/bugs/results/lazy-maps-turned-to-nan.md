# Lazy maps turned to NaN when their result went

Found by a model testing the Python client.

`xarray.open_zarr(result.path("maps.zarr"))` read NaN once `result` was bound to the next run: a volume of 0 for 1,200.

**Cause.** The temporary folder went with the result, and Zarr fills missing chunks.

**Fix.** Once `path` has been called, the folder stays until the process ends.

**Cost.** A service that calls `path` in every cycle fills its temporary folder. It should use `fetch`, and delete that folder itself.

**Test.** `test_a_scripts_files_are_fetched_only_when_they_are_used`, whose last line had asserted the bug. `test_copies_go_with_their_result_or_with_the_process_if_their_path_is_known` keeps that check for the other case.
