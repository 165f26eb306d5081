# A new Python is refused floods during an upgrade

Found by a model testing a rolling upgrade from 0.7.0. **It is open.** The fixes below were weighed, and none was built.

A script was submitted with a `--python` that had 0.8.0, and its kernel called `ll.flood.run`. It failed with "this run began under another release", though it was new and had no saves. The advice to submit it again failed likewise.
That happens with either command until the upgrade is final, and with the command of 0.7.0 after that. Nothing is lost, and no result is wrong.

**Cause.** A run's edition follows its protocol, which is the older of the cluster's and the command's. The library takes an earlier edition to mean that an earlier solver may have done some of the run's work.

| fix | what speaks against it |
| --- | --- |
| Give the run the new edition | Its nodes would then record choices, which the old protocol can't carry. A leader of 0.7.0 would not do so in any case |
| Allow the solver in a run with no saves | Each machine has its own copy of that Python, and those are upgraded one at a time. Nodes could use two solvers at once, or a node could restart with the other |
| Record the solver's release at its first use | Sound, but until the upgrade is final the record may hold nothing that 0.7.0 can't read, and its agents pass on no new report |

**What was done.** The message and the manual now say what helps: the new command, once the upgrade is final. A script on the cluster's own Python is not affected.

**Test.** `known_issue_a_script_with_its_own_new_python_may_solve_floods_during_an_upgrade`.
