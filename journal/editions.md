# One number for the rules that computed a result

**Problem.** Python's `1` and `2.0` had one hash, and so had `4` and `True`, `3` and `""`, `200` and `np.uint8(200)`, and `0.1` and `np.float64(0.1)`. The last pair gives other bits when it multiplies a `float32`.
Those hashes guard resumes and compare nodes. They [stayed wrong](bugs/programs/small-numbers-had-one-digest.md) because saves and reports hold them, and nothing told a process which kind to use.

Meanwhile four things each guessed at the age of a run's work: a note among a save's variables, a search of the script's text for `pure=`, a variable that `verify` set, and a comparison of releases in the fetch from a store. `salvage` had none, so it passed 0.6.0's pure kernels with no warning.

**Decision.** A run has an [edition](../crates/core/src/edition.rs) for its whole life. It stands in the record, and from there in the view, the report and a store's manifest. Work from before 0.7 has none, and gets that of the release that began it.
A process follows its edition's hashes, and refuses a part whose values have changed since. Two facts that used to be one are now apart: which hashes a run uses, and whether it may go on.

| how a process learns it | result |
| --- | --- |
| a note in the saves, as in 0.6.1 | A change of size walks the list before it has restored anything |
| a field of `Launch` | This was the plan. But a script may call `ll.each` before it opens its flow, and that hashes the values at once. `verify` needs a variable anyway |
| `LEDGERLINE_EDITION` | Chosen. It is there from the first line, and serves nodes and `verify` alike |

The plan gave all old work the number 0. That can't tell 0.6.0's pure kernels, which must be refused, from 0.6.1's, which must go on. So there are three old editions, and the note in the saves could go.
A store's claim got no number either. It names its release already, and a claim with no work outlives an upgrade, so the manifest is the surer witness.

**Hashes.** From 0.7 every argument is hashed with its class. Python's own numbers keep a short path, which gives the same hash. A class derived from `float` may be beyond pickle, and is hashed by its name and value.
Digests of variables now cover each part's class, and the kind of an array's items. `[3]` and `(3,)` had one digest.

**Old results.** [One function](../crates/leader/src/store/earlier.rs) judges them, for a fetch and for `salvage`. A store holds no program, so it can't know whether a script of 0.6.0 had pure kernels, and all such results now give exit code 1. They are still delivered.
Other old results get a warning and exit code 0: most are right, and a job that fetches them must keep working.

**A bug that it found.** `run` took any other release for one before 0.6, and would have refused every plain script's saves of 0.6.1. That check now asks for the edition.

**What it costs.** A run that was queued under 0.6.0, saved under 0.6.1 and resumed under 0.7 counts as one of 0.6.0. Its saves may then be refused, and are kept.

This supersedes [bug-programs-mixed-two-releases](bugs/resuming/programs-mixed-two-releases.md) and [bug-a-scripts-saves-of-0-6-0-were-taken-up](bugs/resuming/a-scripts-saves-of-0-6-0-were-taken-up.md).

**Tests.** `test_unlike_arguments_have_unlike_hashes`, `test_results_of_0_6_1_are_verified_with_their_own_hash`, `test_saves_of_an_earlier_release_go_on_otherwise_with_their_own_hashes`, `a_scripts_saves_of_0_6_go_on_by_their_own_edition` and `earlier_results_are_salvaged_with_no_cluster_and_no_inputs_and_judged_as_a_fetch_does`.
