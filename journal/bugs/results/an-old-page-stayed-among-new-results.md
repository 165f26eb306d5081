# An old `report.html` stayed among new results

**Found by** a model testing options, catalogues and coasts. It showed 240,000 m³ beside a `volume.json` with 720,000.

**Cause.** The page counted as any file of the user's.

**Fix.** It is a sidecar of `volume.json`. So it goes aside with the results, comes back with them, and ends in `ledgerline-replaced/`.

**Cost.** None.

**Test.** `test_a_page_goes_aside_with_the_results_that_it_shows`.
