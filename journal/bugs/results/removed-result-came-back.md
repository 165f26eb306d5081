# An earlier result that the user had removed came back

Found by a model testing the command. A script that starts from `out/a.npy` was interrupted, and that file stayed in place. The user removed it for a cold start, gave `--fresh`, and got 200 for 100.

**Cause.** A file that stays has a second name in `ledgerline-previous/`, and the next command put back whatever was there and missing. It could not tell "set aside" from "stayed, and removed".

**Fix.** An empty mark beside the second name says that the file stayed. It is removed before the file is ever moved aside, which needs no room on the disk, as rewriting a list would. A marked
file is never put back. Its second name is kept, since the command has said that the last results are there.

**Tests.** `an_earlier_result_that_stayed_and_that_the_user_has_removed_does_not_come_back`, which failed before, and `an_earlier_result_that_stayed_and_was_then_set_aside_comes_back`.

The same model found two more in that code, which 0.4.0 has too. Each test failed before.

| how it showed | cause and fix | test |
| --- | --- | --- |
| After any command had failed in `out`, a flood with `continue_from = "out"` was refused | Only users' programs had the earlier results put back before their input was checked. Now all do | `a_flood_continues_in_place_after_another_command_has_failed_there` |
| On a full disk the earlier files stayed in place with no report, though the message said that they were aside | A report that could not be written ended the tidying. That now goes on | `the_earlier_results_go_aside_though_the_disk_has_no_room_for_the_failed_report` |

**A bug in the first of those fixes**, found by a model that tried it. Ctrl-C during a flood's check left the older maps in place, beside a failed report: the abandoned check kept the folder from being dropped. They are
now put back before the check, and set aside on a signal. `a_command_that_is_stopped_in_its_check_leaves_the_earlier_results_aside` failed before. A kill in that time still leaves them in place.
