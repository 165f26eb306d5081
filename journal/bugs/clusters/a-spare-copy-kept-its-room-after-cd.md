# A Slurm job's spare copy kept its room after a `cd`

**Found by** a model testing the operator's tools. A script that had changed its folder could not fetch, for lack of the room that the spare copy took.

**Cause.** The note that names the copies' folder held a relative path. **Fix.** It is absolute.

**Test.** `a_spare_copy_gives_its_room_to_the_commands_own_fetch` now fetches from another folder.
