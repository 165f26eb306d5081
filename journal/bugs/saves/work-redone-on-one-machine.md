# A run on one machine redid work when it spread out

**Who found it.** The simulator, in about one seed of 10,000, which 0.6.0 listed as a known issue. A model also met it in a test of `resume`, with slow syncs.

**How it showed.** After "moving node 1 to keep the copies apart", tasks ran twice, though no machine had failed.

**Cause.** There were two, and the known issue named only the second.

- Nodes that are about to spread are started paused. The order to pause came before the node had restored its save, and went to a placeholder engine. The real one began unpaused.
  The stories could not see that, since they check the orders and not their effect.
- A run that had already computed on one machine could make no last save before the move, since a save needs two.

**Fix.** The node keeps the pause, and gives it to its engine. A run that notices or drains have left on too few machines first sends a keeper to the new one. It then saves there, moves, and drops the keeper.
After a machine's loss the nodes still move at once.

Our first form hung in one seed: the nodes stayed paused for a move to a scouted machine that had since been given up for its full disk.

**Tests.** `no_work_is_redone_when_notices_leave_a_run_on_one_machine`, `a_pause_that_comes_before_the_start_holds`, and the simulator's check that ample notices cost no work.
