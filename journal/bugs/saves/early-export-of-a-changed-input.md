# An early export of a changed input was kept

**Found by** a model testing the core, and by one that checked a cluster's record of requests. After an input changed, `ledgerline-partial/` had
files with mixed values. With the input put back, each resume then failed at its end, because the program "wrote a byte twice".

**Cause.** The agent checked the inputs for three kinds of report, and passed all others by a wildcard. `Exported` came later than that list.

**Fix.** `Exported` is checked too, and the list names every kind. It is the same rule as [for saves](../resuming/resume-adopts-a-changed-input.md).
The test is `no_early_export_of_a_changed_input_is_kept`.
