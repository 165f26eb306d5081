# Stored results of 0.6.0 were refused

Partly superseded by [one number for the rules that computed a result](../../editions.md).

**Found by** a model testing the operator's tools. After the upgrade, `submit --store` refused a complete flood's store as another program's. A script with pure kernels failed for "another Python environment".

**Cause.** A store's identity has the solver's hash, and a script's software has a line for its pure kernels. Both rightly keep a *save* from going on. They kept results from being fetched too.

**Fix.**

| the store has | the same command now |
| --- | --- |
| a flood's results from another solver | fetches them, and writes nothing to the store. Its log and `report.json` name the release |
| a flood's save from another solver | is refused, and the save stays |
| results of 0.6.0's pure kernels | fetches them, and exits with 1, since they may be wrong |

A repeated command can't reach all results: this release refuses some scenarios that 0.6.0 solved, and a mended scenario is another input. So `cluster salvage --store` reads any store's results without the command.
To compute again, a user gives another `--store`.

**Options.** A flag on `submit` would have needed a new field on the wire and in the registry, and would not have served a refused scenario. Exit code 0 for the pure kernels would have passed 16,000 off for 8,400 in the finder's script.

**Cost.** Sound results of 0.6.0's pure kernels end with exit code 1 too. A store keeps no provenance, so `verify` can't compare the inputs of salvaged results. No format has changed.

**Tests.** In `standing/upgrade.rs`, on stores that 0.6.0 wrote: from `a_floods_stored_results_of_0_6_0_are_fetched_as_that_releases_and_its_save_is_refused` to `stored_results_of_0_6_0_are_salvaged_with_no_cluster_and_no_inputs`.

## The `.finding` objects need no new version

A model reading the code asked about these. Each begins with the store's version line, and one of another version is refused. Release 0.6.0 leaves an object of an unknown name alone, and finds the same finding in the latest claim.
It misses one that came after another run had taken the store over, which it also did with its own. The tests are `a_finding_has_the_stores_version_and_is_also_where_release_0_6_0_looks` and
`a_finding_that_release_0_6_0_left_in_its_claim_rules_the_work_out`.
