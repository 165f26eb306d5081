# A full port range failed the run

Found by a model testing the operator's tools. With as many `--node-ports` as cores, a lost machine's nodes found no port, and the run failed at once.

The host reported the failed `bind` as the program's own exit, which counts threefold and never moves a node. Reporting a broken node would only
have put the failure off by six seconds. So it got a report of its own, and the node went round the machines until one had a port.
That led to [more bugs](../saves/nobody-counted-ports.md). Now such a node [shares its agent's port](a-backlog-blocked-a-repair.md).

Test: `nodes_that_find_no_port_are_reached_at_their_agents`.
