# A backlog of runs blocked a repair for good

**Found by** a model checking a cluster's record against its promises. With `--node-ports` as documented and a queue of one-node runs, a stopped run's save stayed at one copy after a loss.
A second loss a minute later took it.

**Cause.** The leader [counted ports](../saves/nobody-counted-ports.md) by their sum, but a repair needs one on the very machine that has the copy. It stalled there, was cancelled as
hopeless, and then gave way to every run that waited for a port. This was the fourth round of bugs in that counting.

**Fix.** No node needs a port of its own. One that finds none in the range is dialled at its agent's port, which every machine must reach anyway. A node's greeting
is a frame and an agent's link begins with TLS, so the first byte tells them apart. The agent peeks at the greeting, checks its MAC, and passes the socket to the node over a Unix socket.
The leader's counting, the ports kept for a start or a repair, the report of a full range and the coordinator's round of the machines are all deleted.

| option | why not |
| --- | --- |
| Let only hopeless repairs give way | The repair still needs a port on one machine, and runs hold those for hours |
| Keep one port a machine for repairs | A repair has a process for each folder, and a resumed run has the same need |
| Take a port outside the range | The range is what a firewall lets through |
| Have the agent relay the bytes | Tiles would share a thread with heartbeats, and a node could not see its link's losses |
| Put all nodes on the agent's port | A flood of dials would always meet the registry's traffic. It is needed only when the range is full |

That also ends three other faults: a newcomer that took the last port from a node whose folder was there, ports that were kept too long for one start, and a wide repair that held up the queue.

**Cost.** A connection to such a node passes through its agent once, when it is made.

**Tests.** `a_save_is_copied_and_resumed_though_another_program_has_all_the_ports` and `nodes_that_find_no_port_are_reached_at_their_agents` failed before. They are in
crates/cli/tests/standing/ports.rs, with the cases of the earlier rounds.

As a trial, we put every node on its agent's port and ran the standing cluster's tests. The only one that failed for that reason was one that blocks an agent's port: its results were right, and its count of machines was not.
A tester then found that 1,250 half-sent greetings cost an agent 73% of a core, as each was looked at every 20 ms. The pause now doubles, which makes ten looks in place of 500.
