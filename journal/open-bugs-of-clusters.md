# Open bugs of clusters

Neither of these loses confirmed data or gives a wrong result, so they came last. No fix
was tried, and the cause comes from reading the code and the logs. [The README](../README.md#known-issues) names each one's test,
and lists the other open bugs. For their causes, see [the admitted losses](admitted-losses.md) and [witnesses](witnesses.md).

## Left over from the fixes to recovery

The model that made those fixes found these. For each, an existing story demands today's behaviour, and must change with it.

- **A machine that returns with a folder that the record doesn't know costs the unsaved work.** The folder may hold a later save, so all
  nodes restart to search. See `nodes_that_were_given_up_do_not_vouch_for_an_old_record_beside_a_folder_that_it_does_not_name`. A fix would
  look into the folder while the nodes run on.
- **A run that loses its leader and all its machines before its first save waits for them.** The new leader can't tell the record from an
  old one. See `a_run_without_a_save_waits_only_for_its_own_machines`. A fix needs proof from the registry that the record is the newest.

## Found by a model checking the record of clients' requests

No fix was tried, and none has a test. The causes come from reading.

  and `hear_folders` (`host/src/undeclared/watch.rs`) counts any process's reads, although a script tells of its own.
- **A run that never saves gets ahead of a higher one.** `queue/src/round.rs` drops the demands that don't fit the machines that are up, before it asks whether a higher run waits. An agent that is down for 6 s is enough.
- **Such a run is "about to start" while it is held back.** `Waits::explain` doesn't know that rule of `order.rs`.
