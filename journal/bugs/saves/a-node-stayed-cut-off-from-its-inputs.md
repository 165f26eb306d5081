# A node stayed on a machine that couldn't reach its inputs

**Found by** models testing the core. A program's start waited for the whole stall timeout with no error. A flood failed there, and so did every resume, while ten machines were free.

**Cause.** Only the agent knew. For a program it blamed its machine at its deadline, and for a flood never.

**Fix.** After 10 s it reports `CutOff`, unless the leader says that no holder is up. The coordinator moves the node, for up to one stall timeout without progress. A node that must stay shows why.
`Broken` would not do: it restarts in place first, and uses up the node's restarts where there is no other machine.

**Tests.** `a_node_leaves_a_machine_that_is_cut_off_from_its_runs_inputs`, for a program and a flood, and a story for the bound.

**Cost.** If it is the holders that are cut off, healthy nodes move and replay their unsaved work.
