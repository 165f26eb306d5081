# `rm` deleted a lost run of the same number

**Found by** a model testing the operator's tools. A restored registry gave bob's number to ana, and her `rm` deleted his complete results, which were still to be salvaged.
A second model found the converse: a drain that waited for bob's results told the admin to `rm` that number, which deleted ana's saves.

**Cause.** A removal went by the number alone, since it erased all that told the two runs apart.

**Fix.** The registry keeps a removed run's secret and the time of its end. Only the claims, the saves and the packing list that are that run's go with it.
`rm --lost` is the admin's word for the others, and leaves a known run of the number alone. The drain names it.

| other option | why not |
| --- | --- |
| Note at the removal whether the number is shared | The machine that has the lost run may be off until later |
| Let the admin's `rm --force` remove both | We built that first. A drain could then end only at the cost of the later run |
| Tell packing lists by their time alone | A run that completes in two histories has two, and one would stay for ever |

**Cost.** About 60 bytes in the registry for each removed run. The secret opened only connections between that run's nodes. While a later run has the number, `rm --lost` frees only the lost run's
results: its saves and its list go with the later run.

**Tests.** `a_users_rm_spares_a_lost_run_of_the_same_number` and `the_removal_of_a_lost_run_ends_a_drain_and_spares_the_run_that_has_its_number`.
