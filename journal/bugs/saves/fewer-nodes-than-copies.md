# A run of fewer nodes than copies had too few copies

Known for one node. Models that tested clients' records, the registry and the operator's tools found the rest.

- `--nodes 2 --copies 3` kept two copies without a word, and two lost machines took the run.
- A run that the cluster sized got one node while a machine was drained, and never a backup.
- `cluster drain` waited in silence for a run of one node, whose save could not move.

Backups were chosen among the run's nodes, and only a repair added processes for copies. Now every run has a process for each machine that its
saves need. Three places had assumed that all processes compute: a shift waited for each to hold its walk, the outlook took the least prefix
of all, and a save's holders were cut down to its nodes. `submit` no longer warns of one node.

Tests: `crates/cli/tests/standing/small_runs.rs`, and `a_run_of_fewer_nodes_than_copies_has_a_machine_for_each_copy`. A keeper costs a start of the
program, a port and a copy of the saves, and no core.
