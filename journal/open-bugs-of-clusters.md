# Open bugs of clusters

None of these loses confirmed data or gives a wrong result, so they came last, and time ran out. Unless an entry says otherwise, no fix
was tried, and the cause comes from reading the code and the logs. [The README](../README.md#known-issues) names each one's test. Paths
are under `crates/`.

## Found by a model testing the operator's tools

Each showed in every try on real agents of 0.6.0, and not with its trigger left out.

**A slow upload is deleted as it arrives.** With 100 MB of tiles and 135 MB free, `submit` gave up after 150 s: "the cluster keeps losing
the files that it was sent". A quick upload of the same files works. In `expired` (`leader/src/deletion.rs`), `is_in_the_way` overrides
`expected`, so unconfirmed files may take only half of the free room. A fix must still keep an abandoned upload from filling a disk.

**30,000 inputs can't be submitted,** if their paths have about 125 bytes. The limit is said to be 50,000. A submission is one frame, and
`REQUEST_BYTES` is 4 MiB. The agent closes the link with the frame unread, so the client says that "the run may be queued". The test
only measures the frame. A fix that splits the submission needs another.


## Left over from the fixes to recovery

The model that made those fixes found these. For the first two, an existing story demands today's behaviour, and must change with it.

- **A machine that returns with a folder that the record doesn't know costs the unsaved work.** The folder may hold a later save, so all
  nodes restart to search. See `nodes_that_were_given_up_do_not_vouch_for_an_old_record_beside_a_folder_that_it_does_not_name`. A fix would
  look into the folder while the nodes run on.
- **A run that loses its leader and all its machines before its first save waits for them.** The new leader can't tell the record from an
  old one. See `a_run_without_a_save_waits_only_for_its_own_machines`. A fix needs proof from the registry that the record is the newest.
- **A machine that can't reach a run's inputs keeps its node until `--stall-timeout`,** and the run shows no error meanwhile. A model testing
  the core found that such a run failed. Now `fetch` (`agent/src/runs.rs`) blames the machine, but only at its deadline. Neither that fix
  nor the delay has a test. To see it, cut a worker off from all but the leader, and submit files that neither of the two holds.
