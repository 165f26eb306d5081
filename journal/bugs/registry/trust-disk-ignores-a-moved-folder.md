# `--trust-disk` did nothing for a moved folder

**Found by** a model testing the operator's tools. The agent that had the flag asked for the flag.

**Cause.** A copy has another birth time, so it was unsound, and the flag vouched only for disks in doubt.

**Fix.** It vouches for any file that is undamaged and not behind its bookmark. An agent that has the flag and still waits gives the other remedy: empty agents in the silent ones' names.
The test is `the_admin_can_vouch_for_a_folder_that_was_moved`.
