# A rewritten Zarr store stopped a resume

**Found by** a model trying ordinary scripts on its own fix. `to_zarr(mode="w")` over an old store had the resume refused for `zarr.json`.

**Cause.** The library deletes the folder and makes it again. The new one had no watch but counted as watched, so its files' later writes went unheard.

**Fix.** A folder that is deleted no longer counts as watched.

**Test.** `test_an_output_folder_that_is_deleted_and_made_again_stops_no_resume`.
