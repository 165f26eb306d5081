# The journal

Each page is one design decision or one check: the problem, the options with their numbers, the choice, and the wrong guesses.
A page tells what was true when it was written. [The docs](../README.md#docs) have today's behaviour and figures.

## The runtime

| page | subject |
| --- | --- |
| [engine](engine.md) | prefixes, cuts, relays, and how a read's value reaches every node |
| [moves](moves.md) | groups that move, tasks that write several, and saves that stay ordered across them |
| [memory-outside-tiles](memory-outside-tiles.md) | bounding the log of reads, and the arguments of waiting tasks |
| [node-threads](node-threads.md) | which thread walks, sends and polls, and where tiles' memory comes from |
| [waiting](waiting.md) | what a flood's step waits for on separate machines, and the default nodes and workers |
| [loans](loans.md) | passing large tiles between nodes of one machine without a copy |
| [trips](trips.md) | what a flood on twelve machines waits for, and what each cure gained |
| [idle-workers](idle-workers.md) | why a large flood's workers idle |
| [packed-rims](packed-rims.md) | sending a tile as its difference from what its last versions predict |
| [connections](connections.md) | how nodes, agents and clients prove who they are, and what TLS costs |
| [task-list-format](task-list-format.md) | parsing a list once, its compiled form, and the `mix` kernel |
| [arrays-and-reductions](arrays-and-reductions.md) | groups, patches and sums that don't depend on the node count |
| [python-and-the-gil](python-and-the-gil.md) | when the script lets go of the GIL, and what bulk calls gain |
| [python-safety](python-safety.md) | how a Python kernel could be silently wrong, and the first guards against it |
| [python-maps](python-maps.md) | the format of maps with coordinates, and tasks on one block of a grid |
| [kernels-at-the-call](kernels-at-the-call.md) | why Python, C and Fortran kernels run when they are called, and what that costs |
| [variables-that-differ](variables-that-differ.md) | catching a Python kernel that reads something that differs between nodes |
| [early-exports](early-exports.md) | results that leave a run while it goes on, and stay out of its saves |
| [lost-early-exports](lost-early-exports.md) | where their copies go, and computing a lost one again |

## Saves and recovery

| page | subject |
| --- | --- |
| [coordinator](coordinator.md) | what is durable before an order goes out, when to save, and where a node restarts |
| [save-files](save-files.md) | one reused tiles file, against pack files and direct writes |
| [replay-cost](replay-cost.md) | replay against roll-back, the replay budget, and cheaper saves |
| [save-interval](save-interval.md) | pricing a save, keeping half of the work saved, and faster copies |
| [backup-placement](backup-placement.md) | why machines back each other up in groups of three |
| [resuming](resuming.md) | where saves are kept by default, inputs that nobody declared, and `resume` |
| [stopped-saves](stopped-saves.md) | keeping up the copies of every stored save, and fitting a resumed run |
| [earlier-results](earlier-results.md) | replacing a folder's results without losing any, and a checksum for files with many writers |
| [old-records](old-records.md) | finding the newest save when a run's record is lost or old |
| [resharding](resharding.md) | going on with another node count from any save, without aligning one |
| [balancing](balancing.md) | telling a slow machine from a busy one, and when new shares pay |
| [shifting-shares](shifting-shares.md) | spreading a lost machine's work from a position onward, with no restart |
| [shifting-lists](shifting-lists.md) | moving single tiles of a task list, with no restart |
| [short-recoveries](short-recoveries.md) | two nodes a machine, and the other changes that halved a late loss |

## The standing cluster

| page | subject |
| --- | --- |
| [agents](agents.md) | what counts as silence, the leader's load, and machines that are half alive |
| [forgetful-voters](forgetful-voters.md) | keeping Raft safe when a voter's disk comes back empty or old |
| [disk-identities](disk-identities.md) | two leaders after a wipe, a Raft id for each disk, and seeded faults |
| [founding](founding.md) | emptied disks that hung a cluster, or founded a second |
| [registry-format](registry-format.md) | letting stored state gain fields while old files still open |
| [slow-disks](slow-disks.md) | telling a slow disk from a hung one |
| [queue](queue.md) | the orders tried, for busy cores and short waits without starvation |
| [sizing-by-work](sizing-by-work.md) | giving runs cores in proportion to their work, with forty modelers |
| [around-a-run](around-a-run.md) | the time before a run's first task, and after its last |
| [slurm](slurm.md) | starting and ending a cluster inside a Slurm job |
| [spreading-files](spreading-files.md) | getting one file to 150 machines along a tree |
| [lost-files](lost-files.md) | copies of inputs and results, and when they count as lost |
| [full-disks](full-disks.md) | capped logs, the registry's reserve, and which run a full disk fails |
| [child-processes](child-processes.md) | a supervisor for each node, against groups, namespaces and searches |
| [revoking](revoking.md) | shutting a modeler out by name |
| [variables-and-privacy](variables-and-privacy.md) | which environment variables the nodes get, and who can read them |
| [watching-runs](watching-runs.md) | the page, metrics and traces behind mutual TLS |
| [live-figures](live-figures.md) | showing a flood's time, gauges and map with no read |

## The flood solver

| page | subject |
| --- | --- |
| [flood-full-equations](flood-full-equations.md) | the shallow-water scheme, what each addition gains, and redoing a step that was too long |
| [local-steps](local-steps.md) | letting slow cells take 2, 4 or 8 steps at once |
| [checking-levels](checking-levels.md) | the search for those steps' wrong answers, and the ripples that grew |
| [mid-wait-flux](mid-wait-flux.md) | the cure for hydrographs' peaks, and for false currents in pools |
| [prefetching](prefetching.md) | what the kernel waited for, and asking for cells early |
| [flood-planning](flood-planning.md) | choosing Δt through a storm, so that few steps are redone |
| [flood-planning-slack](flood-planning-slack.md) | the steps that the plan wasted, and breaches on time |
| [flood-restart-points](flood-restart-points.md) | when to copy the state that a broken batch goes back to |
| [flood-bounding-redos](flood-bounding-redos.md) | a bound on what a broken batch costs, and a smaller copy |
| [flood-edges](flood-edges.md) | free edges, where rivers enter, the sides of seas, and holes of nodata |
| [flood-mouths](flood-mouths.md) | a rule for a river's mouth, in place of a guess |
| [flood-scheme](flood-scheme.md) | where the earlier, local-inertial scheme failed, and what changed |
| [flood-brake](flood-brake.md) | why released water ran too fast, and the rule that braked it |
| [flood-kernel](flood-kernel.md) | the kernel's layout, and each step of its tuning |
| [flood-scaling](flood-scaling.md) | the rooflines of the kernel and of a river on separate machines, and each gain towards them |
| [flood-placement](flood-placement.md) | the size and owners of blocks, and the bytes of their rims |
| [sections-and-weirs](sections-and-weirs.md) | lines on the faces between cells, and a weir as a cap on the flux, and culverts between nodes |
| [flood-levees](flood-levees.md) | a point's side of a levee, joints, banks and drowned gaps |
| [culverts](culverts.md) | culverts as chains of cells that hold water and have momentum |
| [continuing](continuing.md) | making a short run take the steps of a long one |
| [continuing-checked](continuing-checked.md) | checking that a continued run is one longer run |
| [flood-ensembles](flood-ensembles.md) | many floods in one list, and where their blocks go |

## A flood's inputs and maps

| page | subject |
| --- | --- |
| [reading-inputs](reading-inputs.md) | reading rasters and series as they are really saved |
| [series-in-doubt](series-in-doubt.md) | when a series' column, unit and times are certain |
| [whole-headings](whole-headings.md) | taking units and time zones only from headings that are understood whole |
| [misread-inputs](misread-inputs.md) | units, times and markers that were still misread |
| [coordinate-systems](coordinate-systems.md) | the libraries for projections, markers of nodata, and advice that works |
| [placing-lines](placing-lines.md) | which system a line is in, datums, and labels that leave doubt |
| [result-maps](result-maps.md) | writing one map from many owners |
| [compressed-maps](compressed-maps.md) | compressing maps whose offsets depend on the data, and fetching them with one write |
| [around-the-steps](around-the-steps.md) | a flood's time outside its steps. It replaces the last page's cache and predictor |
| [rounded-maps](rounded-maps.md) | halving the maps of a large grid |
| [fresh-pages](fresh-pages.md) | what new pages of memory cost a client and a node |
| [generated-terrain](generated-terrain.md) | terrain of any size that drains |

## Checks and measurements

| page | subject |
| --- | --- |
| [simulator](simulator.md) | its shape, the bugs that it found, and its long runs |
| [one node](one-node.md) | the node as a state machine with two drivers, what that cost, and the faults planted in it |
| [promise-check](promise-check.md) | clients' records under faults, held against each promise |
| [testing-real-runs](testing-real-runs.md) | fault tests that don't race a clock |
| [tests-that-can-fail](tests-that-can-fail.md) | old seeds, missing tools and other tests that guarded nothing |
| [two-slow-tests](two-slow-tests.md) | a killed node that lived on, and a fault test that took ten minutes |
| [assumptions](assumptions.md) | the code against the libraries and system calls that it relies on, and fuzzing |
| [reading-the-code](reading-the-code.md) | following one tile through the code, and the faults met on the way |
| [first-use](first-use.md) | a model's trial of the product with only the docs |
| [baseline](baseline.md) | the first baseline, 19c1bec, and the main job's times against it |
| [first-runs-at-scale](first-runs-at-scale.md) | three million tasks on 1,000 nodes, and a billion on 24 |
| [separate-machines](separate-machines.md) | the full-size runs, each bottleneck met on 150 machines, and what moved it |
| [release-figures](release-figures.md) | the figures that 0.2.0's manual gave, for 0.1.0 and 0.2.0 |
