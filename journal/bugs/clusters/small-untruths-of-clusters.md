# Four small faults of clusters

**Found by** a model testing the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The owner could not get results from a read-only store, though other users could | An owner's submission always had to prove that it can write | One that only fetches results goes on without, as another user's does | `a_store_that_is_read_only_gives_its_owner_the_results_and_takes_no_other_run` |
| `ps` said "can never start" of a run that only a drain kept out | Drained machines were not counted, nor named | It says "for now", and names them | `a_run_whose_given_size_no_longer_fits_says_so` |
| A fetch that lacked room on another file system deleted a Slurm job's spare copies | Any full disk counted | Only the copies' own does | `a_spare_copy_outlasts_a_fetch_that_lacks_room_elsewhere` |
| A run that an upgrade or an audit had ruled out was told that the same `submit` goes on from its store | The note looked only at the store | It is left out if the run can't be resumed | none |
