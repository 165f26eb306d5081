# Open bugs of clusters

Neither of these loses confirmed data or gives a wrong result, so they came last. No fix
was tried, and the cause comes from reading the code and the logs. [The README](../README.md#known-issues) names each one's test,
and lists the other open bugs. For their causes, see [the admitted losses](admitted-losses.md) and [witnesses](witnesses.md).

## Left over from the fixes to recovery

The model that made those fixes found these. For each, an existing story demands today's behaviour, and must change with it.

- **A run that loses its leader and all its machines before its first save waits for them.** The new leader can't tell the record from an
  old one. See `a_run_without_a_save_waits_only_for_its_own_machines`. A fix needs proof from the registry that the record is the newest.

## Found by a model checking the record of clients' requests

No fix was tried, and none has a test. The causes come from reading.

  and `hear_folders` (`host/src/undeclared/watch.rs`) counts any process's reads, although a script tells of its own.
