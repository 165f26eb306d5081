# A resume mixed versions in six more ways

Found by a model reviewing the design. Each gave a total of 249 to 379 for 200 or 400, with exit code 0.

**Cause.** Each use was noted wrongly, or not at all.

| the program | it now |
| --- | --- |
| opened a database to append, for a lock, and then queried it | is an input once it is read, since its old bytes stayed |
| took a folder by a rename | has the rule of a renamed file |
| read a large file on a tmpfs, later edited through a mapping | is hashed. Inputs and notes ask one function whether times can be trusted |
| ran a script whose `#!` interpreter was rebuilt | has its interpreter noted |
| called `openat2` with `RESOLVE_IN_ROOT` | has its path followed from that root |
| read a name that ends in " (deleted)" | is noted. Only a descriptor's file with no name is passed over |

**Fix.** As the table says. What a use makes of a path is now a pure function, in `watch/rule.rs`, and random histories hold it to an oracle. A `stat` with `AT_EMPTY_PATH` is heard unless it has a descriptor, which is left since every `fstat` looks so.

**Cost.** An old log that the program appends to and then reads must be an `--output`. A large input is synced once, or hashed if it is in memory.

**Test:** `test_run_refuses_a_resume_for_just_the_files_whose_use_has_shown_what_has_changed`, and the three tests after its twin.
