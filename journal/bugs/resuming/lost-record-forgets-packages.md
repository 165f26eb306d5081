# With a damaged record, a resume mixed two versions of a package

Found by a model testing the core. The versions of a script's packages were only in the record. Without it, the first process's passed for the run's,
and the search adopted a save of the older version. The run completed with a value that neither version gives.

Each node's folder now has the versions too. The host writes them once the coordinator has let the node start, and before any save. Writing them at the
spawn would have let a refused command replace the evidence. A folder that has a save and other versions fails the run, unless `--resume` vouches for them.

Test: `test_a_resume_without_its_record_does_not_mix_two_versions_of_a_package`. It costs a small synced file for each folder of a Python run. Folders from
0.4.0, and those that a repair has made, have none until a node runs there.
