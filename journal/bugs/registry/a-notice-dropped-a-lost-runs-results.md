# A notice dropped the results of a lost run

**Found by** a model testing the operator's tools. After a restore, the results of a run that the registry had lost held up a drain. But a notice let their machines go in 0.1 s, and salvage had nothing.

**Cause.** Their claims kept them from being deleted, and nothing kept up their copies.

**Fix.** A part with a lost run's claim is needed like any other, with two copies. Its holders pass the run's packing list on to each other, and a machine on notice stays for that too.

**Cost.** A lost run keeps two copies until `rm --lost`.

**Test.** `a_notice_hands_on_the_results_of_a_run_that_the_registry_has_lost`. An older test demanded that such a part keeps its one copy, and now demands two.
