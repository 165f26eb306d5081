# Connections that proved nothing could use up an agent's descriptors

**Found by** the models that wrote it, who listed it as a limit.

**Cause.** Each had 10 s, and nothing counted them.

**Fix.** At most 2,048, or a quarter of the descriptors, may be unproved. Past that, the address with the most loses its oldest. Refusing new ones instead would let idle
connections shut everybody out. The test is `connections_that_prove_nothing_do_not_use_up_an_agents_descriptors`.

Nodes' ports have the same rule. Their handshakes block, so the listener keeps a second descriptor of each to shut it down with. Before, 600 idle connections
took all of a node's 400 descriptors: `connections_that_prove_nothing_do_not_use_up_a_nodes_descriptors`.
