# A report showed damaged results as sound

**Found by** a model testing guards and bad input. With tables cut short it had 199 flooded houses for 800. It also took another run's map. Another model found that it left out a member named `state`.

**Cause.** It listed the folder, and never looked at the checksums in `report.json`. Any folder `state` was taken for a kept state.

**Fix.** It takes its files from `report.json`, and checks each that it uses. A missing or changed one is refused. The page names those that `fetch --only` left out. In an ensemble, `state` is a name like any other.

**Cost.** Each file is read once more. A folder without its `report.json` is refused, and a user's own CSV is no longer shown. The page of `ledgerline web` takes its files straight from the cluster, and has no such list.

**Test.** `test_a_report_is_made_only_from_the_files_that_the_run_wrote`.
