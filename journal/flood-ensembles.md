# Ensembles of floods

Twenty small floods as twenty runs each pay for a start, and none fills a cluster. As members of one list they can.

| option | verdict |
| --- | --- |
| solve the members one after another | not built: each small member would be cut over all nodes, and wait for its own rims and surveys |
| make the members layers of one grid | not built: they would share the shortest time step, so none would have the bits of its own run |
| let the members take turns to add a batch | built. Each keeps its own clock, and a survey is read a whole round after its batch was added |

The usual placement gives each node one patch of a grid. For a member of 16 blocks on 12 nodes that leaves the same nodes
with two blocks in every member, which is at best 67% of the ideal rate. So the blocks of all members are put in one line,
and that is cut into the nodes' shares. This counts blocks and not their water, so it is even for rain, and for rivers only
if the members are alike and outnumber the nodes. Nothing moves when a member ends early.

The envelope is made of pieces of its own, because a member with rain has other blocks than one without. A maximum and a
count don't depend on the order in which members are added.

Each member reads the terrain into its own tiles. Sharing them would tie the members' blocks to the same nodes.

The rate on a cluster has not been measured.
