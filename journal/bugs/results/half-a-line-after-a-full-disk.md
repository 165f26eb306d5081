# Half a line was shown after a full disk

A node that gave up for a full disk in the middle of a line had the half shown, and then its successor's whole line. [The earlier fix](a-killed-node-tore-its-line.md) had the
machine guess whether a successor would come, from whether a signal had ended the node. But a node that exits by itself is restarted too.

Adding the full disk to that guess would have left every other exit wrong. Only the run's driver knows what follows, so the machine now always passes the unfinished line on, and the driver holds it.
It is dropped once a later process prints, and otherwise shown when the run ends.

Tests: `a_line_in_which_a_node_exits_is_shown_once_and_whole`, and `an_unfinished_line_is_shown_only_if_no_successor_prints_and_even_if_it_arrives_late`.
