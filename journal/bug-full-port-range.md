# A full port range failed the run

Found by a model testing the operator's tools. With as many `--node-ports` as cores, a lost machine's nodes found no port, and the run failed at once.

The host reported the failed `bind` as the program's own exit, which counts threefold and never moves a node. Reporting a broken node would only
have put the failure off by six seconds. So it has a report of its own: the node tries another machine each second, the run shows as stalled,
and it fails only after `--stall-timeout`, with its saves.

Test: `a_node_that_finds_no_free_port_waits_for_one_until_the_stall_times_out`.
