# A reinstalled founder made a second cluster

**Found by** a model testing the operator's tools. With `--join` naming only the founder, its emptied disk founded anew after 1 s, and clients got either cluster.

**Cause.** It had nobody to ask, and nobody calls a machine that has lost its vote.

**Fix.** The leader calls every lost machine more than once a second, and a founder asks whoever has called. With a `--join` of only itself it first listens for 5 s.
The test is `an_emptied_founder_that_knows_of_nobody_else_is_called_by_its_cluster`.

Refusing such a `--join` would have stopped first starts that the help allows. The test also stranded a machine that had only ever heard of the founder, so callers are
among every agent's seeds. A founder that names nobody else and is cut off for those 5 s still founds: it has no evidence of a cluster.
