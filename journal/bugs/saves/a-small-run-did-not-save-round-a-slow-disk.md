# A small run did not save round a slow disk

A model testing copies found it. A run of one node and a keeper made no save for 22 s beside three idle machines, while its log said that saves went round the slow disk.

**Cause.** Backups and stand-ins were chosen only among the run's processes.

**Fix.** It gets [a reserve](../../nothing-waits-for-one-machine.md#reserves) on a healthy machine. The gap is now 5 s.

**Cost.** One more process while that lasts. A lone node whose first save keeps a sound disk busy for 2 s begins that save again, once.

**Test.** `a_run_of_one_node_saves_round_its_slow_disk_on_an_idle_machine`.
