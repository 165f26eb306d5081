# Removed variables stayed on a former voter

**Found by** a model testing the operator's tools. After a damaged file and a drain, a removed run's variables stayed in `raft.damaged`. Another model once saw them stay under `--voters 1`.

**Cause.** Only compaction deleted that copy, and a former voter copies a newer log instead. It also asked only the voters in its own log, who under `--voters 1` may all be gone.

**Fix.** Copying a newer log deletes it too, and the voters that the leader announces are asked as well. The test is `an_erasure_takes_a_former_voters_damaged_file_too`.
The second cause comes from reading, as that sighting was never repeated. `a_former_sole_voter_drops_removed_variables_though_its_successor_is_gone` was written after the fix, and sets that case up with real agents.
