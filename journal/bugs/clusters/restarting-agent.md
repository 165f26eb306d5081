# An agent that kept restarting stopped saves, or the whole run

Two finds by a model testing the core. Such an agent is never silent for long enough to be lost.

- Each reconnection of *any* machine abandoned the save under way, in case its nodes had missed an order. With an idle agent restarting every 2 s, a
  run had 6,700 tasks done and none saved. Now only a machine with some of the run's nodes does that: 5,954 of 6,784 were saved.
- A node that was gone when its agent came back was restarted in place, uncounted, for ever. Now that is a failure like a broken disk, and the
  second in a row moves it.

Tests: `a_machine_without_a_node_interrupts_no_save_when_it_reconnects` and `a_node_leaves_a_machine_whose_agent_keeps_restarting`. A machine whose agent
restarts twice with no task between is that run's last choice for ten minutes.
