# Keepers and repairs ran out of ports

**Found by** a model testing a cluster with `--node-ports` as documented. With no fault, 4 or 5 of 12 runs of one node and three copies failed. After one lost machine, four repairs each held some
ports and waited for the rest, so nothing was copied and a new run failed.

**Cause.** The queue counts cores. Keepers and repairs take none, but a port each.

**The first fix.** Agents say how many ports they have, and a run or a repair starts only if its processes fit the sum. Keepers leave the smallest machine's ports free. A repair that
finds no port gives its own back after 5 s.

Asking for three ports a core would have mended only the first case, and giving up at once only the second, by luck: four repairs fail together as easily as they start together.

**My first fix starved others,** as a model testing it showed. Repairs too had to leave a machine's ports free, so on a busy cluster a save stayed short until a second loss took it. And a run that needed three ports
watched 120 later ones take each two that came free. On unequal machines, leaving the largest one's ports free kept every run of one node waiting. Repairs now may use all ports, and those that come free are kept for whoever waits.

A third tester then found a hopeless repair that held its ports while a run waited on an idle cluster. Such a repair now gives way. That tester also found small repairs waiting behind a wide one, which they no longer do.

A repair of five processes with exactly five ports free did not end in five of six runs of a test. A lost machine's node had taken the last port of a machine, so the node
whose folder was there could not list it.

**All this counting is gone.** A node that finds no port now [shares its agent's](../clusters/a-backlog-blocked-a-repair.md).

**Tests.** They are in crates/cli/tests/standing/ports.rs.
