# Ensembles of floods

Superseded by [members that live on one node](legs.md).

Twenty small floods as twenty runs each pay for a start, and none fills a cluster. As members of one list they can.

| option | verdict |
| --- | --- |
| solve the members one after another | not built: each small member would be cut over all nodes, and wait for its own rims and surveys |
| make the members layers of one grid | not built: they would share the shortest time step, so none would have the bits of its own run |
| let the members take turns to add a batch | built. Each keeps its own clock, and a survey is read a whole round after its batch was added |

The usual placement gives each node one patch of a grid. For a member of 16 blocks on 12 nodes that leaves the same nodes
with two blocks in every member, which is at best 67% of the ideal rate. So the blocks of all members are put in one line,
and that is cut into the nodes' shares.

The envelope is made of pieces of its own, because a member with rain has other blocks than one without. A maximum and a
count don't depend on the order in which members are added.

Each member reads the terrain into its own tiles. Sharing them would tie the members' blocks to the same nodes.

## Filling the nodes

The first version took 94 s by `submit` and 75 s by `run` for twenty members on six cores, against 52 s as separate sequential
runs. Traces of 3 nodes with 2 workers each, on a busy machine, showed workers in tasks for 41% of the time under rain and 27% with
rivers, and three causes.

| cause | change |
| --- | --- |
| A read costs all nodes a round trip even when its value has long been ready, and each member's survey was a read. So a round was 20 trips in a row | One task packs a round's surveys, and they are read together a round later. A member that needs its newest survey, for a snapshot say, sits one round out and stops nobody |
| The line was cut by block counts, once. Members are mostly listed from dry to wet, so the last node had 1.6 times the first one's work, and nodes fell idle as members ended | The line is cut by the blocks' costs in every round, and blocks move if that gains 4% |
| Each member waited for its own ground at the start and its own maps at the end, while the other nodes idled: 10 to 13% of the run | All members' tasks are added before any of them is waited for |

The first two together raised the busy shares to 64% and 46%, and halved both times, though the machine's load differed too. They were not
measured apart. All three, by `taskset -c 0-5 python3 bench/ensemble.py` on a quiet machine, three runs each in turn:

| `run` | before: seconds, and share of the ideal rate | after |
| --- | --- | --- |
| storm | 19.6, 20.2, 18.0; 73, 82, 87% | 16.0, 20.3, 15.4; 96, 82, 89% |
| river | 23.6, 25.4, 21.4; 55, 53, 69% | 18.4, 20.9, 17.6; 70, 70, 68% |

The ideal itself varied by a fifth between runs, and the later commit also has cheaper maps. These figures are from before slow cells took
several steps at once. The aim of 90% is about met for storms, and missed for rivers. Their tasks last about 0.2 ms, and every node walks
all members' tasks, so the likely rest is the runtime's cost for each task. Larger blocks for members would test that. `submit` has not been
timed since the change. Members with `keep_state` still write their states one after another.

Holding fast members back, so that all end together, was not built: it would shrink each round, and so the work that hides a read.
