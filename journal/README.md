# The journal

Each page is one design decision, one check or one bug: the problem, the options with their numbers, the choice, and the wrong guesses.
A page tells what was true when it was written. [The docs](../README.md#docs) have today's behaviour and figures.

## The runtime

| page | subject |
| --- | --- |
| [engine](engine.md) | prefixes, cuts, relays, and how a read's value reaches every node |
| [moves](moves.md) | groups that move, tasks that write several, and saves that stay ordered across them |
| [bulk-sweeps](bulk-sweeps.md) | jumping over other nodes' blocks, versions that are derived, and a survey in linear time |
| [climbing](climbing.md) | a flood from files on up to 1,000 agents, and what grows with them |
| [four-billion-cells](four-billion-cells.md) | that flood on 496 machines, its bottlenecks, and when blocks should move |
| [fast-results](fast-results.md) | a quick `verify`, and fetching only some files |
| [memory-outside-tiles](memory-outside-tiles.md) | bounding the log of reads, and the arguments of waiting tasks |
| [node-threads](node-threads.md) | which thread walks, sends and polls, and where tiles' memory comes from |
| [waiting](waiting.md) | what a flood's step waits for on separate machines, and the default nodes and workers |
| [loans](loans.md) | passing large tiles between nodes of one machine without a copy |
| [trips](trips.md) | what a flood on twelve machines waits for, and what each cure gained |
| [where-the-time-goes](where-the-time-goes.md) | the phases, tails and waits of long floods on up to 64 machines, beside their limits |
| [rounds-between-machines](rounds-between-machines.md) | what a round consists of on noisy machines, blocks that follow the machines, and workers that stay awake |
| [long-batches](long-batches.md) | taking a flood's survey off the critical path, and waking blocks in time |
| [placing-by-cost](placing-by-cost.md) | what a block costs, evening out a few dear ones, and what bounds a round between machines |
| [idle-workers](idle-workers.md) | why a large flood's workers idle |
| [packed-rims](packed-rims.md) | sending a tile as its difference from what its last versions predict |
| [connections](connections.md) | how nodes, agents and clients prove who they are, and what TLS costs |
| [task-list-format](task-list-format.md) | parsing a list once, its compiled form, and the `mix` kernel |
| [arrays-and-reductions](arrays-and-reductions.md) | groups, patches and sums that don't depend on the node count |
| [python-and-the-gil](python-and-the-gil.md) | when the script lets go of the GIL, and what bulk calls gain |
| [python-arguments](python-arguments.md) | hashing and copying arguments in Rust, `ll.Block`, and 3 million tasks on 600 nodes |
| [python-small-tasks](python-small-tasks.md) | why neighbours ran their kernels in turn, and the cures that did and didn't work |
| [python-local-state](python-local-state.md) | why `ll.local` makes its object at once, and reads of large tiles |
| [python-safety](python-safety.md) | how a Python kernel could be silently wrong, and the first guards against it |
| [python-maps](python-maps.md) | the format of maps with coordinates, and tasks on one block of a grid |
| [python-environments](python-environments.md) | building a script's packages on each machine, and why nothing is resolved |
| [python-client](python-client.md) | the command's client as a library, a dict's files, results on demand, and warm starts |
| [python-arrays-and-errors](python-arrays-and-errors.md) | lazy first values, compressed datasets, where a task failed, and why uneven members are not dealt by idleness |
| [floods-from-python](floods-from-python.md) | the solver as a function of arrays, in a run of its own inside the process |
| [kernels-at-the-call](kernels-at-the-call.md) | why Python, C and Fortran kernels run when they are called, and what that costs |
| [variables-that-differ](variables-that-differ.md) | catching a Python kernel that reads something that differs between nodes |
| [early-exports](early-exports.md) | results that leave a run while it goes on, and stay out of its saves |
| [lost-early-exports](lost-early-exports.md) | where their copies go, and computing a lost one again |
| [confirmed-exports](confirmed-exports.md) | showing an early export only once a second walk agrees |
| [lines-without-guesses](lines-without-guesses.md) | lines whose author is unknown, a wrapper's filters, withdrawn lines, and output on full disks |
| [pure-kernels-and-their-variables](pure-kernels-and-their-variables.md) | holding a task that runs later to what its call saw |
| [how-a-script-ends](how-a-script-ends.md) | ending a script as if its functions returned |
| [undeclared-state](undeclared-state.md) | what no check can catch in a kernel or a wrapper, and so is the user's promise |
| [confined-trials](confined-trials.md) | running a Python check in a fork that can change nothing, and why the audit stays outside |
| [what-the-audit-may-cost](what-the-audit-may-cost.md) | the head start for first calls, so that no long member runs twice |
| [one-script-in-every-way](one-script-in-every-way.md) | reads after the block, threads above it, daemons, a cell's layer, pinned packages and dask |

## Saves and recovery

| page | subject |
| --- | --- |
| [coordinator](coordinator.md) | what is durable before an order goes out, when to save, and where a node restarts |
| [enough-machines](enough-machines.md) | why a save needs its copies on different machines, and what a run does with too few |
| [save-files](save-files.md) | one reused tiles file, against pack files and direct writes |
| [cheap-saves](cheap-saves.md) | what a flood's save costs against the least possible: packing, and the restart copy |
| [replay-cost](replay-cost.md) | replay against roll-back, the replay budget, and cheaper saves |
| [save-interval](save-interval.md) | pricing a save, keeping half of the work saved, and faster copies |
| [backup-placement](backup-placement.md) | why machines back each other up in groups of three |
| [resuming](resuming.md) | where saves are kept by default, inputs that nobody declared, and `resume` |
| [resuming-is-stated](resuming-is-stated.md) | why `run` no longer watches what a program reads, and why only the command completes a run |
| [ten-thousand-tiles](ten-thousand-tiles.md) | packs of small files, who checks the cells of a huge terrain, and getting lost inputs back |
| [what-all-nodes-read](what-all-nodes-read.md) | a tree of machines for small files, and parsing polygons once |
| [inputs-in-s3](inputs-in-s3.md) | reading a flood's files from a bucket, and waiting for a store that is away |
| [inputs-by-chunk](inputs-by-chunk.md) | why a flood checks each chunk as it reads, and a machine fetches only its share |
| [stopped-saves](stopped-saves.md) | keeping up the copies of every stored save, and fitting a resumed run |
| [earlier-results](earlier-results.md) | replacing a folder's results without losing any, and a checksum for files with many writers |
| [old-records](old-records.md) | finding the newest save when a run's record is lost or old |
| [resharding](resharding.md) | going on with another node count from any save, without aligning one |
| [balancing](balancing.md) | telling a slow machine from a busy one, and when new shares pay |
| [shifting-shares](shifting-shares.md) | spreading a lost machine's work from a position onward, with no restart |
| [shifting-lists](shifting-lists.md) | moving single tiles of a task list, with no restart |
| [sick-machines](sick-machines.md) | leaving a very slow machine, relieving a slow one sooner, and remembering them |
| [slow-among-many](slow-among-many.md) | false alarms among many machines, and what other tenants cost a flood |
| [short-recoveries](short-recoveries.md) | two nodes a machine, and the other changes that halved a late loss |
| [times-of-a-run](times-of-a-run.md) | the time limit, the totals and the time left, across elections, stalls and resumes |
| [zones](zones.md) | keeping copies and votes in different racks |
| [notices](notices.md) | moving a node with no work redone |
| [probing-before-a-move](probing-before-a-move.md) | asking all machines at once whom they reach, in place of trying them one by one |
| [outside-store](outside-store.md) | going on after the loss of a whole cluster, from a folder or from S3 |
| [trusting-a-store](trusting-a-store.md) | reading back from the disk, probing a store and its mount, and when Slurm's results are safe |
| [editions](editions.md) | one number for the rules that computed a result, so that hashes can change |
| [sums-of-sectors](sums-of-sectors.md) | mending two damaged copies of a file without a search |
| [saves-during-a-replay](saves-during-a-replay.md) | why losses every few seconds starved saves, and the cut that allows for a replay |
| [cheap-losses](cheap-losses.md) | where the seconds of a loss go, and understudies against more nodes a machine |
| [roster](roster.md) | keeping tiles' names in the record, so that a stop can name them |
| [what-a-resume-can-not-know](what-a-resume-can-not-know.md) | the changes that inotify could not tell apart (superseded) |
| [hearing-what-a-program-opens](hearing-what-a-program-opens.md) | how a resume sees every file and variable, and what that costs |
| [checks-that-write-nothing](checks-that-write-nothing.md) | `verify`'s overlay, inputs on a tmpfs, and the times and companions of shipped files |

## The standing cluster

| page | subject |
| --- | --- |
| [agents](agents.md) | what counts as silence, the leader's load, and machines that are half alive |
| [forgetful-voters](forgetful-voters.md) | keeping Raft safe when a voter's disk comes back empty or old |
| [disk-identities](disk-identities.md) | two leaders after a wipe, a Raft id for each disk, and seeded faults |
| [founding](founding.md) | emptied disks that hung a cluster, or founded a second |
| [founding-is-an-act](founding-is-an-act.md) | `cluster init`, and a `--found` that works once |
| [anchor](anchor.md) | a place outside the cluster that shows a restored registry what it lacks |
| [registry-format](registry-format.md) | letting stored state gain fields while old files still open |
| [saving-round-a-slow-disk](saving-round-a-slow-disk.md) | a stand-in for a slow disk, timing links, and telling slow from busy |
| [losses-on-slow-links](losses-on-slow-links.md) | the floor of a recovery, copies that yield to tiles, and saving among losses |
| [slow-disks](slow-disks.md) | telling a slow disk from a hung one |
| [queue](queue.md) | the orders tried, for busy cores and short waits without starvation |
| [sizing-by-measurement](sizing-by-measurement.md) | taking the machines that make a flood faster, and giving the others back |
| [sizing-by-work](sizing-by-work.md) | giving runs cores in proportion to their work, with forty modelers |
| [around-a-run](around-a-run.md) | the time before a run's first task, and after its last |
| [slurm](slurm.md) | starting and ending a cluster inside a Slurm job |
| [spreading-files](spreading-files.md) | getting one file to 150 machines along a tree |
| [claims-on-parts](claims-on-parts.md) | every place where a cluster deletes, and on what evidence |
| [lost-files](lost-files.md) | copies of inputs and results, and when they count as lost |
| [full-disks](full-disks.md) | capped logs, the registry's reserve, and which run a full disk fails |
| [child-processes](child-processes.md) | a supervisor for each node, against groups, namespaces and searches |
| [revoking](revoking.md) | shutting a modeler out by name |
| [variables-and-privacy](variables-and-privacy.md) | which environment variables the nodes get, and who can read them |
| [watching-runs](watching-runs.md) | the page, metrics and traces behind mutual TLS |
| [live-figures](live-figures.md) | showing a flood's time, gauges and map with no read |
| [deep-queue](deep-queue.md) | keeping the leader's work from growing with the queue, and agents without a leader from swamping the voters |
| [giving-way](giving-way.md) | priorities, fair shares, and runs that grow and shrink |
| [forty-modelers](forty-modelers.md) | where a crowded cluster's cores go, and one node for a small flood |
| [witnesses](witnesses.md) | agents and clients that notice when the registry goes back in time |
| [starved-cores](starved-cores.md) | keeping a leader when agents wait for cores |
- [Opening results in place](results-in-place.md)

## The flood solver

| page | subject |
| --- | --- |
| [flood-full-equations](flood-full-equations.md) | the shallow-water scheme, what each addition gains, and redoing a step that was too long |
| [local-steps](local-steps.md) | letting slow cells take 2, 4 or 8 steps at once |
| [checking-levels](checking-levels.md) | the search for those steps' wrong answers, and the ripples that grew |
| [mid-wait-flux](mid-wait-flux.md) | the cure for hydrographs' peaks, and for false currents in pools |
| [flood-cost-of-right-answers](flood-cost-of-right-answers.md) | what a stable scheme and right peaks cost |
| [prefetching](prefetching.md) | what the kernel waited for, and asking for cells early |
| [flood-planning](flood-planning.md) | choosing Δt through a storm, so that few steps are redone |
| [flood-planning-slack](flood-planning-slack.md) | the steps that the plan wasted, and breaches on time |
| [flood-restart-points](flood-restart-points.md) | when to copy the state that a broken batch goes back to |
| [flood-bounding-redos](flood-bounding-redos.md) | a bound on what a broken batch costs, and a smaller copy |
| [flood-edges](flood-edges.md) | free edges, where rivers enter, the sides of seas, and holes of nodata |
| [flood-mouths](flood-mouths.md) | a rule for a river's mouth, in place of a guess |
| [stated-boundaries](stated-boundaries.md) | boundaries that the scenario states, in place of the last two pages' guesses; slopes, ratings and lines |
| [stated-zeros-and-slopes](stated-zeros-and-slopes.md) | asking what a patch of zeros is, and for an outlet's slope, in place of guesses at shapes |
| [joined-ground](joined-ground.md) | first levels behind dikes, thin walls that shut a sea out, and notches at a cross bank |
| [surveyed-lines](surveyed-lines.md) | heights that mean "none", and lines that run past the terrain |
| [channels-at-a-slant](channels-at-a-slant.md) | a narrow channel's outlet, and the first attempts at its staircase walls |
| [walls-and-banks](walls-and-banks.md) | faces that reach to the true line of a wall or a bank at a slant |
| [flood-scheme](flood-scheme.md) | where the earlier, local-inertial scheme failed, and what changed |
| [flood-brake](flood-brake.md) | why released water ran too fast, and the rule that braked it |
| [flood-kernel](flood-kernel.md) | the kernel's layout, and each step of its tuning |
| [flood-scaling](flood-scaling.md) | the rooflines of the kernel and of a river on separate machines, and each gain towards them |
| [flood-placement](flood-placement.md) | the size and owners of blocks, and the bytes of their rims |
| [sections-and-weirs](sections-and-weirs.md) | lines on the faces between cells, and a weir as a cap on the flux, and culverts between nodes |
| [flood-levees](flood-levees.md) | a point's side of a levee, joints, banks and drowned gaps |
| [surveyed-levees](surveyed-levees.md) | pieces of any length as one levee with a sloping crest, and inverts under the terrain |
| [polygons](polygons.md) | drawing polygons a window at a time, and the libraries that read them |
| [culverts](culverts.md) | culverts as chains of cells that hold water and have momentum |
| [pumps](pumps.md) | water that leaps between blocks, letting dry structures sleep, and what 5,000 cost |
| [sewers](sewers.md) | SWMM's network in explicit steps, trading with the streets once a cycle, and how near SWMM it comes |
| [wind-soil-and-breaches](wind-soil-and-breaches.md) | wind in a loop of its own, a wetness for each law of soil, and breaches that wait for a level |
| [bridges-and-gates](bridges-and-gates.md) | their laws, where those differ from HEC-RAS, and chatter at a deck |
| [bridges-as-steps](bridges-as-steps.md) | bridges at a slant, when a raster shows a width, and the law under a great fall |
| [continuing](continuing.md) | making a short run take the steps of a long one |
| [continuing-checked](continuing-checked.md) | checking that a continued run is one longer run |
| [flood-ensembles](flood-ensembles.md) | many floods in one list, and where their blocks go |
| [legs](legs.md) | members that live on one node, flows inside tasks, and spreading the last members |
| [gpu](gpu.md) | a flood whose water stays on a card, with formulas that are written once |
| [design-storms](design-storms.md) | members in waves, their reduced maps, and those that fail |
| [flood-patches](flood-patches.md) | the kernel on patches of 4 by 4 cells |
| [flood-kernel-cycles](flood-kernel-cycles.md) | that kernel's roofline, its gap to the prototype, and what each change gained |
| [fixed-costs](fixed-costs.md) | what a task costs besides its updates: copying, dry land, rain and walls |
| [light-steps-and-slowed-waves](light-steps-and-slowed-waves.md) | light steps, and rules for calm, deep water and for cliffs that were wrong |
| [flood-subgrid](flood-subgrid.md) | cells that keep their pixels: the formulas that were tried, their errors, and what thin banks do |
| [flood-rounds](flood-rounds.md) | a flood's time outside the kernel: idle workers, tasks in pieces, and quicker maps |
| [flood-shared-rows](flood-shared-rows.md) | copying less in a task, and giving its lower rows to idle workers |
| [flood-lockstep](flood-lockstep.md) | sharing a task in bands with no halos, larger blocks for small rivers, and one node for a flood |
| [cost-of-an-update](cost-of-an-update.md) | why rivers lost on 32 cores, a fixed grain, dry patches, idle steps, and the time to compile |
| [brief-peaks](brief-peaks.md) | why brief peaks keep their long steps |
- [Losses that are taken from the rain](losses-from-rain.md)

## A flood's inputs and maps

| page | subject |
| --- | --- |
| [edits-and-layers](edits-and-layers.md) | digging and raising the ground, and a table for each feature of a GIS layer |
| [options-and-return-periods](options-and-return-periods.md) | changes from a base case, return periods in bounded memory, and levels at houses |
| [the-report](the-report.md) | one page for a client, and how 100 million cells and 1,000 members fit in it |
| [reading-inputs](reading-inputs.md) | reading rasters and series as they are really saved |
| [series-in-doubt](series-in-doubt.md) | when a series' column, unit and times are certain |
| [whole-headings](whole-headings.md) | taking units and time zones only from headings that are understood whole |
| [misread-inputs](misread-inputs.md) | units, times and markers that were still misread |
| [one-rule-of-cover](one-rule-of-cover.md) | dated records that end early, checking every cell before a run, units in any metadata, and guesses that went |
| [tiles-and-radar](tiles-and-radar.md) | ten thousand tiles without reading every header, libraries for NetCDF and Zarr, and placing pixels in any grid |
| [coordinate-systems](coordinate-systems.md) | the libraries for projections, markers of nodata, and advice that works |
| [first-depths-and-roofs](first-depths-and-roofs.md) | taking a level from one ground to another, and roofs that hold no water |
| [stating-what-files-leave-open](stating-what-files-leave-open.md) | skipped shapes, gaps in rain, calendars and datums: what is asked, and what is assumed |
| [placing-lines](placing-lines.md) | which system a line is in, datums, and labels that leave doubt |
| [chosen-maps](chosen-maps.md) | records that follow `maps`, durations without drift, velocities of cells, and the place that limits the step |
| [result-maps](result-maps.md) | writing one map from many owners |
| [compressed-maps](compressed-maps.md) | compressing maps whose offsets depend on the data, and fetching them with one write |
| [around-the-steps](around-the-steps.md) | a flood's time outside its steps. It replaces the last page's cache and predictor |
| [rounded-maps](rounded-maps.md) | halving the maps of a large grid |
| [fresh-pages](fresh-pages.md) | what new pages of memory cost a client and a node |
| [generated-terrain](generated-terrain.md) | terrain of any size that drains |

## Checks and measurements

| page | subject |
| --- | --- |
| [what-stays-by-design](what-stays-by-design.md) | four limits that were examined as bugs |
| [admitted-losses](admitted-losses.md) | each loss that 0.6.0 admitted, with its verdict |
| [what-deletes-data](what-deletes-data.md) | every place that deletes or overwrites users' data |
| [simulator](simulator.md) | its shape, the bugs that it found, and its long runs |
| [one node](one-node.md) | the node as a state machine with two drivers, what that cost, and the faults planted in it |
| [promise-check](promise-check.md) | clients' records under faults, held against each promise |
| [testing-real-runs](testing-real-runs.md) | fault tests that don't race a clock |
| [tests-that-can-fail](tests-that-can-fail.md) | old seeds, missing tools and other tests that guarded nothing |
| [steady-checks](steady-checks.md) | why tests failed now and then, under slow syncs and under their own load |
| [what-the-fixes-cost](what-the-fixes-cost.md) | a flood, a loss and a Python program under 0.6.0 and 0.6.1 |
| [two-slow-tests](two-slow-tests.md) | a killed node that lived on, and a fault test that took ten minutes |
| [assumptions](assumptions.md) | the code against the libraries and system calls that it relies on, and fuzzing |
| [reading-the-code](reading-the-code.md) | following one tile through the code, and the faults met on the way |
| [first-use](first-use.md) | a model's trial of the product with only the docs |
| [baseline](baseline.md) | the first baseline, 19c1bec, and the main job's times against it |
| [first-runs-at-scale](first-runs-at-scale.md) | three million tasks on 1,000 nodes, and a billion on 24 |
| [separate-machines](separate-machines.md) | the full-size runs, each bottleneck met on 150 machines, and what moved it |
| [release-figures](release-figures.md) | the figures that 0.2.0's manual gave, for 0.1.0 and 0.2.0 |

## Bugs

Each page has the cause, the fix and the test. [The README](../docs/limits.md#known-issues) lists those that are open.

- [A backlog of runs blocked a repair for good](bug-a-backlog-blocked-a-repair.md)
- [The search for water's ways took a breach too far and too early](bug-a-breach-opened-all-of-its-weir.md)
- [Lost results were named up to 15 s late](bug-lost-results-were-named-late.md)
- [A deleted save came back without its bytes](bug-a-deleted-save-came-back-hollow.md)
- [A drowned bank that goes at once splashes](bug-a-drowned-bank-splashes.md)
- [A factor in words was dropped from a heading](bug-a-factor-in-words-was-dropped.md)
- [A film on soaking ground peaked by the length of a step](bug-a-film-on-soaking-ground.md)
- [A steep river's own depths were taken for a lake](bug-a-hot-start-was-taken-for-a-lake.md)
- [A kept state that no report vouched for](bug-a-kept-state-that-no-report-vouched-for.md)
- [A killed node's unfinished line was shown twice](bug-a-killed-node-tore-its-line.md)
- [A level poured in behind its dike, and missed a bay](bug-a-level-poured-in-behind-its-dike.md)
- [A level held polders and rivers' flanks](bug-a-level-held-polders-and-flanks.md)
- [A resume on fewer stand-in machines crashed](bug-a-resume-on-fewer-machines-crashed.md)
- [A stopped run dropped its program's unfinished line](bug-a-stopped-run-dropped-its-last-line.md)
- [A time limit missed what a program does after its flow](bug-a-time-limit-missed-what-follows-the-flow.md)
- [A river between two levels was advised to leave sideways](bug-advice-for-two-levels-opened-a-flank.md)
- [A valley's own side was taken for another valley](bug-a-valleys-side-taken-for-another.md)
- [A culvert whose ends were swapped kept its old readings' sign](bug-a-swapped-culvert-kept-its-sign.md)
- [A continued run refused a missing value in its past](bug-a-missing-value-in-the-past.md)
- [A package changed, kept its version, and was mixed in](bug-a-package-changed-under-one-version.md)
- [A rebuild lost a flood's saves](bug-a-rebuild-lost-a-floods-saves.md)
- [A line lay a cell from where PROJ puts it](bug-a-seas-shift-placed-lines.md)
- [A reduction's second total was discarded as scratch](bug-a-total-was-discarded-as-scratch.md)
- [An added block was missing from its neighbours' halos](bug-added-block-is-missing-from-halos.md)
- [An agent deleted the user's own `runs/7`](bug-agent-deletes-the-users-folders.md)
- [Another column stood in for the flow or the time](bug-another-column-stands-in.md)
- [ArcGIS's control points were passed over, or misapplied by our advice](bug-arcgis-control-points.md)
- [Nodes did not compare the argument of `ll_declare_array`](bug-array-argument-is-not-compared.md)
- [A file that arrived during a run was never noted](bug-arriving-file-was-never-noted.md)
- [A run that the audit had failed completed when it was repeated](bug-audit-finding-was-forgotten.md)
- [A bank let water out of a valley that enters the terrain](bug-banks-opened-valleys-that-enter.md)
- [Failed saves moved the wrong node, or none](bug-blame-for-failed-saves.md)
- [A breach at a bank's corner passed too little](bug-breach-at-a-corner.md)
- [A breach cut its bank at time 0](bug-breach-cut-its-bank-at-time-0.md)
- [Three kinds of cut-out building still let water out](bug-buildings-that-let-water-out.md)
- [A global that one C kernel leaves for another passes unseen](bug-c-globals-pass-unseen.md)
- [In C, a tile in the group of an array's tile had another home](bug-c-group-has-two-homes.md)
- [A cached work array failed a correct run after a kill](bug-cached-work-array-failed-after-a-kill.md)
- [A stale cache, or a cached draw, passed unseen](bug-caches-passed-unseen.md)
- [A cancel raced with the lay-out of its run](bug-cancel-during-lay-out.md)
- [Children outlived a supervisor that was killed](bug-children-outlive-a-killed-supervisor.md)
- [New checks refused clean files](bug-clean-files-were-refused.md)
- [Code in an argument, or behind a library's base class, was not checked](bug-code-in-arguments-and-subclasses.md)
- [What a script later gave to a compiled object's field was not compared](bug-compiled-objects-later-fields.md)
- [A complete run could never be fetched](bug-complete-run-with-overlapping-exports.md)
- [Submissions and results were confirmed with too few copies](bug-confirmed-with-too-few-copies.md)
- [A continued run mixed up culverts, and a narrowed one surged](bug-continued-culverts.md)
- [A continued lake lost its wall](bug-continued-lake-loses-its-wall.md)
- [A continued run dropped past rows, and kept quiet about other snapshots](bug-continued-rows-and-snapshots.md)
- [A continued run trusted any `max_level.tif`](bug-continued-run-trusts-max-level.md)
- [Copies counted without proof, and machines left with the last ones](bug-copies-counted-without-proof.md)
- [A run kept the number of machines that the cluster had at its start](bug-copies-fixed-at-launch.md)
- [A copy on a machine without cores blocked every resume](bug-copy-on-a-machine-without-python.md)
- [A program that hung on a machine without cores stalled a resume](bug-program-hung-on-a-machine-without-cores.md)
- [The Python of a machine without cores failed every resume](bug-python-of-a-machine-without-cores.md)
- [A test of repairs took unsaved tasks for saved ones](bug-repair-test-counted-unsaved-tasks.md)
- [Correct Python scripts were refused](bug-correct-scripts-were-refused.md)
- [A new leader counted no copy as missing](bug-count-after-a-new-leader.md)
- [A kernel that overflowed its stack was not named](bug-crashed-kernel-is-not-named.md)
- [A cut-off agent served a revoked user](bug-cut-off-agent-serves-a-revoked-user.md)
- [Under `run`, a damaged copy of an early export was never mended](bug-damaged-early-copy-under-run.md)
- [Data that differed between nodes passed inside a work array or a factorization](bug-data-in-work-arrays-and-factorizations.md)
- [Data that differed between nodes passed in a table with a work column](bug-data-in-work-tables.md)
- [A dead disk went on counting as a copy](bug-dead-disk-counts-as-a-copy.md)
- [A drain counted machines without cores, and stopped a run's saves](bug-drain-counted-machines-without-cores.md)
- [A drain of the leader restarted all nodes](bug-drain-of-the-leader.md)
- [`each` turned times into whole numbers](bug-each-turned-times-into-numbers.md)
- [After a failure, a program's input was not where it was looked for](bug-earlier-results-hidden-after-a-failure.md)
- [An early export of a changed input was kept](bug-early-export-of-a-changed-input.md)
- [Early exports were less safe than the saves that cover them](bug-early-exports-and-their-saves.md)
- [Early exports of an older package ended up in the new one's results](bug-early-exports-of-an-older-package.md)
- [An edit of a file that the program had made was mixed in](bug-edit-of-a-generated-file-was-mixed-in.md)
- [An ensemble's levels stood on the first member's ground](bug-ensemble-levels-on-the-first-members-ground.md)
- [`submit` sent a password unasked](bug-executable-takes-a-password.md)
- [An export that fell behind kept old versions in memory](bug-exports-fall-behind.md)
- [A program that failed after its flow was complete](bug-failure-after-the-flow-passed.md)
- [The restart's mark doubled a script's lines, and could be shown](bug-faults-of-the-restart-mark.md)
- [`fetch` kept an early part that it had rejected](bug-fetch-kept-a-rejected-early-part.md)
- [A run of fewer nodes than copies had too few copies](bug-fewer-nodes-than-copies.md)
- [Figures on the page and in `ps` misled](bug-figures-on-the-page-mislead.md)
- [`--rates=FILE` was no input](bug-file-after-an-equals-sign-was-no-input.md)
- [The results folder deleted files by their names alone](bug-files-deleted-by-name-alone.md)
- [The new rules for edges misfired](bug-first-rules-for-edges-misfired.md)
- [First values that did not fit their type were changed](bug-first-values-that-do-not-fit.md)
- [Zeros that were flagged as missing passed again](bug-flags-among-codes.md)
- [Flags, stations in turn, stages and datums were passed over](bug-flags-stations-and-stages.md)
- [A program's floating-point traps killed its nodes at saves](bug-floating-point-traps-kill-nodes.md)
- [A kernel's forked child saw the parent's later writes](bug-forked-child-saw-later-writes.md)
- [A reinstalled founder made a second cluster](bug-founder-makes-a-second-cluster.md)
- [A free outlet latched shut](bug-free-outlet-latches-shut.md)
- [One full disk held up a repair, a drain or a resume](bug-full-disks-hold-a-run.md)
- [A full port range failed the run](bug-full-port-range.md)
- [A river's wall dammed other valleys](bug-guessed-walls-dam-other-valleys.md)
- [A healthy machine was emptied for packet loss](bug-healthy-machine-emptied.md)
- [Holes in a record passed](bug-holes-in-records.md)
- [Horton's infiltration never reached its final rate](bug-horton-never-reaches-its-final-rate.md)
- [An input that was swapped and swapped back passed](bug-input-swapped-and-swapped-back.md)
- [Correct kernels were refused for assigning to a name](bug-kernel-refused-for-a-name.md)
- [Bad input that a kernel found exited with 1](bug-kernels-bad-input-exits-with-1.md)
- [Kernels ran after `ll_close`](bug-kernels-run-after-close.md)
- [Large inputs starved a run of saves](bug-large-inputs-starved-saves.md)
- [Large maps were rounded unasked](bug-large-maps-rounded-unasked.md)
- [A value that differed only in the last saved calls passed a resume](bug-last-saved-calls-were-not-compared.md)
- [Less than half of the work is saved during an early recovery](bug-less-than-half-is-saved-in-a-recovery.md)
- [A converted line could differ between processors](bug-lines-differed-between-processors.md)
- [A doubled line measured nothing, and a line lay 336 m off](bug-lines-doubled-or-misplaced.md)
- [Loaded results gave a later run's arrays](bug-load-gave-a-later-runs-arrays.md)
- [`ll.load` listed arrays that the run had not exported](bug-load-listed-other-arrays.md)
- [A long culvert under a small head carried too little](bug-long-culvert-under-a-small-head.md)
- [Long steps raised a shower's peak by 28%](bug-long-steps-raise-peaks.md)
- [With a damaged record, a resume mixed two versions of a package](bug-lost-record-forgets-packages.md)
- [With a lost or old record, a run went backwards](bug-lost-record-goes-backwards.md)
- [A working copy that went was never laid out again](bug-lost-working-copy-stopped-saves.md)
- [Many small inputs refused a resume](bug-many-small-inputs-refused-a-resume.md)
- [Markers of missing values passed in other units](bug-markers-in-other-units.md)
- [A copy that had been cut short was deleted once it was mended](bug-mended-copy-was-deleted.md)
- [More correct Python scripts were refused](bug-more-correct-scripts-were-refused.md)
- [Three narrowed checks passed wrong results, and a reused solver was refused](bug-narrowed-checks-and-a-reused-solver.md)
- [New addresses or names stopped the registry for good](bug-new-addresses-stop-the-registry.md)
- [New checks on series misfired](bug-new-checks-on-series-misfired.md)
- [A new keeper held every walk for ever](bug-new-keeper-held-the-walks.md)
- [After one crash, no save committed for the rest of the run](bug-no-save-after-a-crash.md)
- [Keepers and repairs ran out of ports](bug-nobody-counted-ports.md)
- [Nodes ran on a machine with `--cores 0`](bug-nodes-on-a-machine-without-cores.md)
- [One call of `np.empty` hid differing data in every work array](bug-np-empty-hid-differing-data.md)
- [Numba froze values unseen, and a harmless one was refused](bug-numba-froze-unseen-values.md)
- [An old record passed for the true one](bug-old-record-passes.md)
- [Three faults with old records, in a million seeds](bug-old-records-in-a-million-seeds.md)
- [Old versions piled up behind a slow reader](bug-old-versions-pile-up.md)
- [A state of 0.2.0 took a moved `start` or a mistimed forecast](bug-oldest-states-took-any-clock.md)
- [One token stood for two jobs](bug-one-token-two-jobs.md)
- [One inflow without dates took the dates from all](bug-one-undated-inflow-undated-all.md)
- [The launcher asked for too few open files](bug-open-files-were-miscounted.md)
- [An option after a script's name was ignored](bug-options-after-a-script-were-ignored.md)
- [Ledgerline's own mark refused a resume](bug-own-mark-refused-a-resume.md)
- [Padding made equal tiles differ](bug-padding-in-tiles.md)
- [A lost part without tasks blocked repairs and drains](bug-part-without-tasks.md)
- [A continued run accepted a new breach in its past](bug-past-breach-is-not-refused.md)
- [A path as a task's argument failed on a cluster](bug-path-as-an-argument.md)
- [Telling a lake from a river at a free edge](bug-pools-at-free-edges.md)
- [The preloaded library disturbed three more tools](bug-preloaded-library-disturbed-tools.md)
- [Printed lines repeated or went missing after a resume](bug-printed-lines-after-a-resume.md)
- [A Python grid's first halos were not its neighbours' cells](bug-python-first-halos.md)
- [A stream made its pond slosh](bug-a-stream-made-its-pond-slosh.md)
- [Rain just over the film peaked by the length of a step](bug-rain-just-over-the-film.md)
- [Rain ponded in narrow gullies beside a river's mouth](bug-rain-ponded-in-narrow-gullies.md)
- [A continued run missed another past in a large raster of rain](bug-rain-rasters-were-sampled.md)
- [A raster's factor, feet, projection or spheroid was passed over](bug-raster-labels-passed-over.md)
- [A program's read-only folder blocked `resume` and outlasted `rm`](bug-read-only-folder-outlasts-rm.md)
- [The registry stopped on disks without inodes, or that root had filled](bug-registry-stops-on-a-full-disk.md)
- [A second continuation forgot when raised ground had been flooded](bug-regraded-cells-forget-their-arrival.md)
- [An earlier result that the user had removed came back](bug-removed-result-came-back.md)
- [Removed variables stayed on a former voter](bug-removed-variables-stay-on-a-former-voter.md)
- [A repair made the registry forget early exports that a save had](bug-repair-forgets-saved-exports.md)
- [A replay hid a node's different call](bug-replay-hides-a-different-call.md)
- [A report changed the numbers that it was given](bug-report-changed-numbers.md)
- [A report field that only one node gave was dropped](bug-report-field-of-one-node.md)
- [A reshard adopted the work of a node that had made another call](bug-reshard-adopts-diverged-work.md)
- [After a reshard, a stop could leave out a tile's name](bug-reshard-forgets-names.md)
- [A restart forgot what was known of a script's variables](bug-restart-forgot-variables.md)
- [An agent that kept restarting stopped saves, or the whole run](bug-restarting-agent.md)
- [Programs restored without their modes failed every run](bug-restored-files-without-modes.md)
- [A restored sole voter led beside the real one](bug-restored-sole-voter-leads-again.md)
- [Results were lost with the voters' disks](bug-results-were-lost-with-the-voters.md)
- [A sole voter waits for a machine that has left](bug-sole-voter-waits-for-a-machine-that-left.md)
- [A resume adopted work that was done on a changed input](bug-resume-adopts-a-changed-input.md)
- [A resume missed a variable that was read through `environ`](bug-resume-missed-a-variable-in-environ.md)
- [A resume mixed in files and variables with computed names](bug-resume-missed-computed-names.md)
- [A resume missed inputs that it could have heard of](bug-resume-missed-what-it-could-have-heard.md)
- [A run with first values could not change to or from one node](bug-resume-to-or-from-one-node.md)
- [A resume took other work for its own](bug-resume-took-other-work-for-its-own.md)
- [A resumed run waited for ever for a machine with slightly more memory](bug-resume-waits-for-a-smaller-machine.md)
- [A run whose number was given out again never started](bug-reused-number-hangs-for-ever.md)
- [`rm` beside `resume` wiped a live run](bug-rm-beside-resume.md)
- [A roll-back compared the sound walk with the rotten one](bug-roll-back-kept-rotten-marks.md)
- [A copy that could not be made held up a move for ever](bug-rot-held-up-a-move-for-ever.md)
- [Rot late in a long log of reads outlived saves](bug-rot-late-in-a-log-of-reads.md)
- [Rot on a machine that was then lost reached results and early exports](bug-rot-on-a-lost-machine.md)
- [Rot in an input reached past the machine that had it](bug-rot-outlives-its-machine.md)
- [Rot in a laid-out input gave a wrong result](bug-rotten-laid-out-input.md)
- [Two folds of a Rust reduction shared one total](bug-rust-folds-share-a-total.md)
- [The same command did not go on](bug-same-command-did-not-go-on.md)
- [A report counted fewer kernel runs than tasks](bug-saved-tasks-not-counted.md)
- [A run's saves were deleted for want of a record, or by another command](bug-saves-deleted-for-want-of-a-record.md)
- [Saves counted with all copies on one machine](bug-saves-on-one-machine.md)
- [Interrupted reshards each left a save on the disks](bug-saves-piled-up.md)
- [A search gave up the committed save for good](bug-search-drops-the-committed-save.md)
- [Emptied seeds can found a second cluster beside the first one's machines](bug-second-cluster-beside-survivors.md)
- [A second flow deleted the earlier results](bug-second-flow-deleted-the-earlier-results.md)
- [A second flow in a package was dropped](bug-second-flow-in-a-package.md)
- [A section along a tidal edge read zero](bug-section-on-a-held-edge-reads-zero.md)
- [A sequential run took another run's results for its own](bug-sequential-run-let-go-of-its-folder.md)
- [Rows, rain and a stated unit were dropped from series](bug-series-rows-and-units-dropped.md)
- [A changed shared input passed when the agents were restarted in turn](bug-shared-input-through-restarts.md)
- [An object that an argument held twice reached the kernel as two](bug-shared-objects-in-an-argument.md)
- [A result that was another's sidecar failed the next run](bug-sidecars-moved-twice.md)
- [A drowned weir at a slant dammed a river](bug-slanting-drowned-weir-dams-a-river.md)
- [A river that left at a slant was drawn down](bug-slanting-river-drawn-down-at-its-outlet.md)
- [A save to a slow disk was abandoned after 120 s](bug-slow-save-abandoned.md)
- [A Slurm job deleted results that nobody had fetched](bug-slurm-deleted-unfetched-results.md)
- [A Slurm job succeeded although its run had failed](bug-slurm-job-hid-a-failed-run.md)
- [A Slurm job left files in `/dev/shm`](bug-slurm-leaves-bookmarks.md)
- [Small tiles took `--memory` once for each size](bug-small-tiles-escape-the-memory-bound.md)
- [A snapshot in a loop repeated its first value](bug-snapshot-repeats-its-first-value.md)
- [A stage above the ground was taken for a level](bug-stage-above-the-ground.md)
- [The page showed old figures as true](bug-stale-page.md)
- [A stop named only some of the lost tiles](bug-stop-names-only-some-tiles.md)
- [`submit` misjudged a name and a count](bug-submit-misjudged-names-and-counts.md)
- [Surplus copies of results stayed until `rm`](bug-surplus-copies-of-results.md)
- [What tasks left in variables passed unseen](bug-tasks-changes-passed-unseen.md)
- [Numbers were a thousand times off](bug-thousands-by-separators.md)
- [Threads changed the last bits of a Python run](bug-threads-changed-the-bits.md)
- [Whole TIFFs were called damaged, or read as zeros](bug-tiff-strips.md)
- [A model's timer was taken for a slice's start](bug-timer-taken-for-a-slices-start.md)
- [Times were read in whichever way met the run](bug-times-read-to-fit-the-run.md)
- [The checks' reruns disturbed correct Python scripts](bug-trials-disturbed-the-script.md)
- [True records were doubted, and any two absent machines then stopped the run](bug-true-records-were-doubted.md)
- [`--trust-disk` did nothing for a moved folder](bug-trust-disk-ignores-a-moved-folder.md)
- [Two `cluster up` at once could pick one port](bug-two-clusters-pick-one-port.md)
- [Two old images vouched for each other](bug-two-images-vouch-for-each-other.md)
- [Undeclared gaps became ground or water, even by our own advice](bug-undeclared-gaps-in-rasters.md)
- [Undone reads stayed in the record](bug-undone-reads-stayed-in-the-record.md)
- [Machines deleted runs that the registry did not know, and kept results that it had removed](bug-unknown-runs-were-deleted.md)
- [Connections that proved nothing could use up an agent's descriptors](bug-unproved-connections-exhaust-an-agent.md)
- [Files that were never read refused a resume](bug-unread-files-refused-a-resume.md)
- [An unreadable copy was never replaced, and failed every run that needed it](bug-unreadable-copy-is-never-replaced.md)
- [An unreadable copy outlasted `rm`](bug-unreadable-copy-outlasted-rm.md)
- [An unreadable or damaged registry file kept a voter out](bug-unreadable-registry-file.md)
- [Waves grew in a plain river](bug-unstable-uniform-river.md)
- [A Python run went on through an upgrade, and mixed two releases' halos](bug-upgrade-mixed-two-releases-halos.md)
- [A variable that differed between nodes passed behind a wrapper](bug-variable-behind-a-wrapper.md)
- [Four more places hid a value that differed between nodes](bug-variables-were-not-followed.md)
- [`verify` paired an argument with its namesake](bug-verify-paired-a-namesake.md)
- [`verify --recompute` passed over extra files](bug-verify-passed-over-extra-files.md)
- [`verify` passed what it had not checked](bug-verify-passed-what-it-had-not-checked.md)
- [What tasks left in a very large array passed unseen](bug-very-large-arrays-were-not-tried.md)
- [A drain gave the votes to dead machines](bug-votes-go-to-dead-machines.md)
- [Free edges had walls and openings in the wrong places](bug-walls-and-openings-in-the-wrong-places.md)
- [Four things grew without a bound](bug-what-grew-without-a-bound.md)
- [Damage to two kinds of working copy passed](bug-working-copies-that-were-not-guarded.md)
- [Undeclared zeros beside low land were ground](bug-zeros-beside-low-land.md)
- [A zone, an origin and half of a first total were dropped](bug-zones-origins-and-first-totals.md)
- [An origin of times was dropped, and a clean comment refused](bug-origins-beyond-three-words.md)
- [A pasted key settled a doubt that nobody had seen](bug-a-pasted-key-settled-the-origin.md)
- [A continued flood gave the wrong advice about a storm that was over](bug-a-storm-that-was-over-missed-the-run.md)
- [A heading that had a unit was read in its key's unit](bug-headings-fell-back-to-the-keys-unit.md)
- [Dates beside a `gmtoffset` column were read as UTC](bug-a-column-of-offsets-was-passed-over.md)
- [A continued flood took a record that had stopped as dry weather](bug-continued-run-took-a-stale-record-as-dry.md)
- [A raster's feet or scale were dropped if only its metadata had them](bug-raster-labels-in-metadata.md)
- [A stated zone lost with no word](bug-zones-that-contradict.md)
- [The judge's test met half a save](bug-the-judges-test-met-half-a-save.md)
- [Half a line was shown after a full disk](bug-half-a-line-after-a-full-disk.md)
- [A drain waited in silence, while new runs prolonged the wait](bug-a-drain-waited-in-silence.md)
- [Two folders on a cluster were not what the program was promised](bug-folders-on-a-cluster.md)
- [An old record passed for checked](bug-an-old-record-passed-for-checked.md)
- [New voters were shown before they could outvote the old ones](bug-voters-were-shown-too-early.md)
- [A notice just after an election cost work](bug-a-notice-just-after-an-election.md)
- [A forecast's date was ignored](bug-a-forecasts-date-was-ignored.md)
- [Nodes began work just before they were moved](bug-nodes-worked-just-before-a-move.md)
- [A breach razed the next dike](bug-a-breach-razed-the-next-dike.md)
- [A bridge's span was rounded to whole cells](bug-a-bridges-span-was-rounded-to-cells.md)
- [A cell's row was taken for a layer](bug-a-cells-row-was-taken-for-a-layer.md)
- [A cluster stopped before it had stored or handed over its work](bug-a-cluster-stopped-before-it-stored.md)
- [A continued run lifted shallow water onto new ground](bug-a-continued-run-lifted-shallow-water.md)
- [A culvert got only the part of its ditch that was in one sub-grid cell](bug-a-culvert-got-half-its-ditch.md)
- [A culvert's two ends cut through its dike](bug-a-culverts-ends-cut-through-its-dike.md)
- [A cut-off child's value was saved](bug-a-cut-off-childs-value-was-saved.md)
- [A fetch that got nothing deleted the fetched snapshots](bug-a-failed-fetch-deleted-snapshots.md)
- [A failed member cost the last complete results](bug-a-failed-member-cost-the-last-complete-results.md)
- [A failed member gave exit code 0 in two places](bug-a-failed-member-gave-exit-code-0.md)
- [A hair between a road and its bridge opened a whole cell](bug-a-hair-beside-a-bridge-leaked.md)
- [A late request undid a later one](bug-a-late-request-undid-a-later-one.md)
- [A leader whose entries never arrived](bug-a-leader-whose-entries-never-arrived.md)
- [A lost snapshot cost the whole run](bug-a-lost-snapshot-cost-the-whole-run.md)
- [A bit that flipped in memory replaced the good packed save](bug-a-packed-save-hid-a-flipped-bit.md)
- [A piped argument reached only one node](bug-a-piped-argument-reached-one-node.md)
- [A plain array was upside down on a terrain that starts in the south](bug-a-plain-array-was-upside-down.md)
- [A program's own files were cut short on nodes](bug-a-programs-own-files-were-cut-short.md)
- [A rate of gridded rain was read as a total](bug-a-rate-was-read-as-a-total.md)
- [A rating of stages was read as levels](bug-a-rating-of-stages.md)
- [A refused flood moved the results aside](bug-a-refused-flood-moved-the-results.md)
- [A registry with two histories](bug-a-registry-with-two-histories.md)
- [A replaced object was cut to its old length](bug-a-replaced-object-was-cut-to-its-old-length.md)
- [A resume mixed two versions of a file](bug-a-resume-mixed-two-versions.md)
- [A run moved its own inputs aside, or left old maps in place](bug-a-run-moved-its-own-inputs-aside.md)
- [A script's exit code after its flow was ignored on nodes](bug-a-scripts-exit-code-was-ignored-on-nodes.md)
- [A spin-up passed for the run](bug-a-spin-up-passed-for-the-run.md)
- [A store made a notice miss its last save](bug-a-store-made-a-notice-miss-its-save.md)
- [A stored save was ignored after a change of size](bug-a-stored-save-was-ignored-after-a-reshard.md)
- [One bad read or one rotten upload cost all stored work](bug-a-stored-save-was-replaced-unchecked.md)
- [A sub-grid channel at a slant was too deep](bug-a-subgrid-channel-at-a-slant-was-too-deep.md)
- [A sub-grid snapshot is deeper than the greatest depth](bug-a-subgrid-snapshot-is-deeper-than-the-maximum.md)
- [A tide got behind the levee that it ended on](bug-a-tide-got-behind-its-levee.md)
- [A sea wall in a level's sub-grid cells vanished when it was topped](bug-a-topped-sea-wall-vanished.md)
- [A VRT's labels lost to its tiles'](bug-a-vrts-labels-lost.md)
- [An export that came of a different call was handed out](bug-an-export-of-a-different-call-was-handed-out.md)
- [Another user's command deleted stored results](bug-another-user-deleted-stored-results.md)
- [Buried bridges and weirs were accepted in sub-grid cells](bug-buried-structures-passed-in-subgrid-cells.md)
- [`cancel`, `rm` and `wait` did not wait for the store](bug-commands-did-not-wait-for-the-store.md)
- [A continued run forgot its start](bug-continued-run-forgot-its-start.md)
- [A cut-off pair ran for ever, or was called a full disk](bug-cut-off-pair-runs-for-ever.md)
- [A drain made a machine miss its notice](bug-drain-puts-off-a-notice.md)
- [A false alarm failed a flood](bug-false-alarm-fails-a-flood.md)
- [A finished run was thrown back to zero](bug-finished-run-thrown-back.md)
- [`Grid::for_each` left old halos](bug-for-each-left-old-halos.md)
- [Frames of rain fell at the wrong times](bug-frames-at-the-wrong-times.md)
- [Gridded running totals lost rain, and markers fell as rain](bug-gridded-running-totals-lost-rain.md)
- [Printed lines were doubled or lost](bug-lines-were-doubled-or-lost.md)
- [A link that lost large packets hung a run](bug-link-that-loses-large-packets.md)
- [Stops named no tile, too few, or safe ones](bug-missing-tiles-not-named.md)
- [New shares were undone by a found save](bug-new-shares-undone.md)
- [One machine that could not reach the inputs failed the run](bug-one-machine-without-the-inputs.md)
- [Pinned packages were not the ones that ran](bug-pinned-packages-were-not-the-ones-that-ran.md)
- [Pure kernels lost the program's rounding and traps, and the library tripped them](bug-pure-kernels-lost-rounding-and-traps.md)
- [A pure kernel saw a value that the script set later, under another name](bug-pure-kernels-saw-later-values.md)
- [Gridded rain landed up to 18 km from where PROJ puts it](bug-rain-on-old-datums.md)
- [Dated records left out hours of a run](bug-records-left-out-hours-of-a-run.md)
- [Stricter readers refused files that 0.6.0 read rightly](bug-regressions-in-the-readers.md)
- [A resized run stalled with one machine down](bug-resized-run-stalls.md)
- [Results that only salvage could give were lost](bug-results-that-only-salvage-could-give.md)
- [`resume` trusted holders that had just died](bug-resume-trusted-holders-that-had-just-died.md)
- [A shapefile's classes were garbled, and a large one aborted the command](bug-shapefiles-code-pages-and-sizes.md)
- [Bridges at a slant passed less than their law](bug-slanting-bridges-passed-too-little.md)
- [A reduction's sum of small whole numbers wrapped](bug-small-sums-wrapped.md)
- [A sound record was doubted](bug-sound-record-doubted.md)
- [Stores and groups were not read as their writers leave them](bug-stores-as-their-writers-leave-them.md)
- [Runs waited for their stores for ever](bug-stores-waited-for-ever.md)
- [Some tests raced a run's end](bug-tests-raced-a-runs-end.md)
- [The first file spoke for all](bug-the-first-file-spoke-for-all.md)
- [The speed beside a thin wall contradicted the hazard](bug-the-speed-beside-a-thin-wall-was-too-low.md)
- [Three copies became two](bug-three-copies-became-two.md)
- [True was no class in a GeoPackage](bug-true-was-no-class-in-a-geopackage.md)
- [Two rotten copies were both deleted](bug-two-rotten-copies-were-both-deleted.md)
- [Users' files went with the earlier results](bug-users-files-went-with-the-results.md)
- [`verify` left a child, emptied a log and passed a new input](bug-verify-left-a-child-and-emptied-a-log.md)
- [A run on one machine redid work when it spread out](bug-work-redone-on-one-machine.md)
- [Zeros round a clip, or in a missing tile, were a sea](bug-zeros-round-a-clip-were-a-sea.md)
- [30,000 inputs did not fit in a submission](bug-30000-inputs-did-not-fit.md)
- [A bridge passes more than the published law](bug-a-bridge-passes-more-than-the-published-law.md)
- [A resume on a cluster mixed two versions of a file](bug-a-clusters-resume-mixed-two-versions.md)
- [A continued flood showed too little time left](bug-a-continued-flood-showed-too-little-time.md)
- [A culvert in a ditch was refused for cutting a bank](bug-a-culvert-in-a-ditch-was-refused.md)
- [A damaged copy of an input is blamed on the program](bug-a-damaged-input-is-blamed-on-the-program.md)
- [A drain let a copy go that could have mended the other](bug-a-drain-let-a-damaged-copy-go.md)
- [A run that had failed its audit was called resumable](bug-a-failed-audit-was-called-resumable.md)
- [A few dated frames could begin hours into the run](bug-a-few-frames-began-late.md)
- [Two kinds of array were misread in `ll.flood.run`](bug-a-floods-arrays-were-misread.md)
- [A save that was only found on the disks had no roster](bug-a-found-save-had-no-roster.md)
- [A hole beside the first or last frame passed](bug-a-hole-beside-an-outer-frame.md)
- [A kernel kept a script's files open](bug-a-kernel-kept-a-scripts-files-open.md)
- [A kernel's child's lines counted as the walk's](bug-a-kernels-childs-lines-were-the-walks.md)
- [The deputy of a killed launcher could not keep a job's results](bug-a-launchers-deputy-failed.md)
- [A line of the log decided whether a run could complete without its lost exports](bug-a-log-line-decided-on-losses.md)
- [One lost export kept every later save from the store](bug-a-lost-export-stopped-all-storing.md)
- [A mapped input in memory was changed and changed back](bug-a-mapped-input-in-memory.md)
- [A new leader raised a false alarm](bug-a-new-leader-raised-a-false-alarm.md)
- [A node that no disk took restarted without end](bug-a-node-restarted-without-end.md)
- [A node stayed on a machine that couldn't reach its inputs](bug-a-node-stayed-cut-off-from-its-inputs.md)
- [A notice that missed the launcher dropped a Slurm job's results](bug-a-notice-for-the-steps-dropped-results.md)
- [A wrapper hid a program that was killed before its flow](bug-a-program-killed-before-its-flow.md)
- [A pure task saw a passing value](bug-a-pure-task-saw-a-passing-value.md)
- [A rebuilt package's data was mixed](bug-a-rebuilt-packages-data-was-mixed.md)
- [A relay's hung disk slowed a flood to a crawl](bug-a-relays-hung-disk-slowed-a-flood.md)
- [A replaced object was not named](bug-a-replaced-object-was-not-named.md)
- [A reported NaN was `null`](bug-a-reported-nan-was-null.md)
- [A resume counted as a recovery](bug-a-resume-counted-as-a-recovery.md)
- [An exit code that the block returned was dropped](bug-a-returned-exit-code-was-dropped.md)
- [A rewritten Zarr store stopped a resume](bug-a-rewritten-zarr-store-stopped-a-resume.md)
- [After a partition was mended, a run waited for a store that it didn't need](bug-a-run-waited-for-a-needless-store.md)
- [A run within a record's last period was refused](bug-a-run-within-the-last-period.md)
- [A script's clean-up deleted its output](bug-a-scripts-clean-up-deleted-its-output.md)
- [A plain array was turned over beside a file whose rows start in the south](bug-an-array-beside-a-south-up-file.md)
- [Stale bytecode ran for modules in other folders](bug-stale-bytecode-in-other-folders.md)
- [A static Fortran program crashed at its exit](bug-a-static-fortran-program-crashed.md)
- [Wrapped scripts, C programs and `ll.flood.run` mixed two releases](bug-programs-mixed-two-releases.md)
- [A trial left the first step in a kernel's own file](bug-a-trial-rewrote-a-kernels-file.md)
- [A C program's threads held up its node](bug-a-c-programs-threads-held-up-its-node.md)
- [Small numbers of different types had one digest](bug-small-numbers-had-one-digest.md)
- [A pure kernel saw a later state of a `local`, or a later working folder](bug-pure-kernels-saw-a-later-local-or-folder.md)
- [A trial's process id was another node's](bug-a-trials-process-id-was-another-nodes.md)
- [A wrapper's last step looked killed](bug-a-last-step-looked-killed.md)
- [The guesses at a script's end were wrong](bug-guesses-at-a-scripts-end.md)
- [A script's saves of 0.6.0 were taken up](bug-a-scripts-saves-of-0-6-0-were-taken-up.md)
- [A slow upload was deleted as it arrived](bug-a-slow-upload-was-deleted.md)
- [A run that had stored nothing kept other commands from its store](bug-a-spent-claim-locked-a-store.md)
- [A stale voter unseated a restored cluster](bug-a-stale-voter-unseated-a-restored-cluster.md)
- [A store lost an audit's finding](bug-a-store-lost-an-audits-finding.md)
- [A sub-grid bridge had the opening of its faces](bug-a-subgrid-bridge-opens-at-its-faces.md)
- [A level missed a hidden bay, and flooded a polder through a notch](bug-a-level-missed-a-bay-and-held-a-notch.md)
- [A breach opened the levee beside it](bug-a-breach-opened-the-levee-beside-it.md)
- [A pond left by its valley's upper end](bug-a-pond-left-by-its-valleys-upper-end.md)
- [A state with water in a notch that 0.6.0 cut too far was refused](bug-a-state-with-a-far-notch-was-refused.md)
- [A sub-grid state listed a map that it lacked](bug-a-subgrid-state-listed-a-missing-map.md)
- [An exit handler that called `_exit(0)` failed the run](bug-a-sudden-exit-failed-the-run.md)
- [A suspended client gave up as it woke](bug-a-suspended-client-gave-up.md)
- [A task on a block left old halos](bug-a-task-on-a-block-left-old-halos.md)
- [A terrain too large for the machine hung or aborted](bug-a-terrain-too-large-for-the-machine.md)
- [A wait for memory was blamed on cores](bug-a-wait-for-memory-was-blamed-on-cores.md)
- [A change of node count with too few machines was `stalled`, and named no tile](bug-a-waiting-reshard-was-called-stalled.md)
- [A run advised a new submission for an export that its store had](bug-advice-ignored-the-store.md)
- [An edit after a cut-off publication was deleted](bug-an-edit-after-a-cut-off-publication.md)
- [An empty pool of reclaimable machines refused runs](bug-an-empty-pool-refused-runs.md)
- [An environment's build never ended](bug-an-environments-build-never-ended.md)
- [An index in a variable took its row for a layer](bug-an-index-in-a-variable-took-its-row-for-a-layer.md)
- [An old log stopped a resume](bug-an-old-log-stopped-a-resume.md)
- [A run of a restored registry ignored its stored results](bug-an-old-registry-ignored-stored-results.md)
- [Arguments from a program's own allocator had no bound](bug-an-own-allocator-had-no-bound.md)
- [Another index's environment was reused](bug-another-indexs-environment-was-reused.md)
- ["Any one zone may go" ignored machines without a zone](bug-any-zone-may-go-ignored-a-machine.md)
- [Running totals that start again each day had no way in](bug-daily-running-totals.md)
- [Rain missed a terrain whose datum has no direct shift](bug-datums-with-no-direct-shift.md)
- [Land behind a low wall was taken for a berm](bug-land-behind-a-wall-was-a-berm.md)
- [Levels in hours since the start did not have to cover the run](bug-levels-since-the-start-held.md)
- [Stored results of 0.6.0 were refused](bug-stored-results-of-0-6-0-were-refused.md)
- [`verify` put back another run's file](bug-verify-put-back-another-runs-file.md)
- [A task list ran another build's command after an upgrade](bug-a-task-list-ran-another-builds-command.md)
- [Pure kernels in packages went on from the saves of 0.6.0](bug-pure-kernels-in-packages-went-on-from-0-6-0.md)
- [Floods that were queued under 0.6.0 fail at an upgrade](bug-queued-floods-fail-at-an-upgrade.md)
- [A change in S3 that no node meets is no bug](a-change-that-no-node-meets.md)
- [Another run's file failed a resumed script](bug-another-runs-file-failed-a-resumed-script.md)
- [A resume missed what libraries and patterns find](bug-resume-missed-what-libraries-and-patterns-find.md)
- [Undeclared zeros in a later tile were a pit](bug-zeros-in-a-later-tile-were-a-pit.md)
- [Rain from after the run gave a dry flood](bug-rain-from-after-the-run-was-dry.md)
- [A run deleted the results of another run in its subfolder](bug-a-run-deleted-the-results-of-a-run-in-its-subfolder.md)
- [Two kinds of totals said too little of the run, and were solved](bug-totals-of-rain-that-missed-the-run.md)
- [A polygon's long side was converted only at its ends](bug-long-sides-of-polygons.md)
- [The US National Atlas was projected on an ellipsoid](bug-national-atlas-on-an-ellipsoid.md)
- [Copies with neighbouring bad sectors did not mend each other](bug-neighbouring-damage-was-not-mended.md)
- [Packed rain above a stale range was dry](bug-packed-rain-above-a-stale-range.md)
- [Reordered weirs lost a breach's slow fall](bug-reordered-weirs-lost-a-breachs-pace.md)
- [Results waited on a Slurm job's disks until its last 25 seconds](bug-results-waited-for-a-jobs-end.md)
- [A resume missed a new file in a listed folder](bug-resume-missed-a-new-file.md)
- [A resume missed a variable outside Python](bug-resume-missed-a-wrappers-variable.md)
- [A resume missed an edit of a file that the program held open](bug-resume-missed-an-edit-of-an-open-file.md)
- [A resume missed faraway files of compiled programs](bug-resume-missed-faraway-files.md)
- [A resume took a rewritten input for an output](bug-resume-took-a-rewritten-input-for-an-output.md)
- [Rough ground misled an outlet with no slope](bug-rough-ground-misled-an-outlet.md)
- [Stale bytecode ran in place of a module](bug-stale-bytecode-ran.md)
- [Fetching thousands of stored exports used up an agent's open files](bug-stored-exports-used-up-open-files.md)
- [The first `resume` did not send a rotten input again](bug-the-first-resume-missed-rotten-inputs.md)
- [The page showed untrue things](bug-the-page-showed-untrue-things.md)
- [The "wettest member" was not the wettest](bug-the-wettest-member-was-not.md)
- [Thin walls narrowed a sub-grid channel](bug-thin-walls-narrowed-a-subgrid-channel.md)
- [Two clusters both accepted a run for one empty store](bug-two-clusters-took-one-empty-store.md)
- [Two endings of a C program hung](bug-two-endings-of-a-c-program-hung.md)
- [A password in errors, and variables on a machine that had left](bug-two-secrets-that-stayed.md)
- [A unit among words was refused, and two refusals gave a wrong reason](bug-units-among-words.md)
- [Unlike builds of one source were mixed](bug-unlike-builds-were-mixed.md)
- [`verify` passed a damaged report](bug-verify-passed-a-damaged-report.md)
- [`verify` rewrote an output folder](bug-verify-rewrote-an-output-folder.md)
- [A continued run took yesterday's rain record](bug-yesterdays-rain-record.md)
- [Undeclared zeros passed unseen, and a coast of cliffs was refused](bug-zeros-that-were-not-looked-at.md)
- [A run went back although one machine might have had its save](bug-one-copy-destroyed-and-one-away.md)
- [A returning machine's old folder cost the unsaved work](bug-an-old-folder-cost-the-unsaved-work.md)
- [A damaged input was blamed on the program](bug-a-damaged-input-was-blamed-on-the-program.md)
- [Machines on notice went with the only copies of a save](bug-a-repair-waited-for-a-dead-machine.md)
- [A run that was queued at the backup started from zero](bug-a-queued-run-of-a-restored-registry.md)
- [A slow save was not waited for, and three loose checks of the simulator](bug-a-move-did-not-wait-for-a-slow-save.md)
- [A drain bounced a node off a machine that was cut off](bug-a-drain-bounced-off-a-cut-off-machine.md)
- [A stored run was told to start again](bug-a-stored-run-was-told-to-start-again.md)
- [A repair spent a notice on machines that were cut off](bug-a-repair-spent-a-notice-on-cut-off-machines.md)
- [Copies with many bad sectors did not mend each other](bug-many-bad-sectors-were-not-mended.md)
- [A run that was held back was "about to start"](bug-a-held-back-run-was-about-to-start.md)
- [A machine that had left came back](bug-a-machine-that-had-left-came-back.md)
- [A program was shrunk in the queue](bug-a-program-was-shrunk-in-the-queue.md)
- [A purged log hid a restore from a client](bug-a-purged-log-hid-a-restore.md)
- [A restored registry called a complete run lost](bug-a-restored-registry-called-a-complete-run-lost.md)
- [A run that never saves passed a higher one](bug-a-run-that-never-saves-passed-a-higher-one.md)
- [A Slurm job deleted results that it could not copy out](bug-a-slurm-job-deleted-results-that-it-could-not-copy.md)
- [A Slurm job's spare copy kept its room after a `cd`](bug-a-spare-copy-kept-its-room-after-cd.md)
- [A trial restore stopped the real cluster](bug-a-trial-restore-stopped-the-real-cluster.md)
- [A wrapper's filter keeps the last lines](bug-a-wrappers-filter-keeps-the-last-lines.md)
- [`cluster up` could not start a restored folder](bug-cluster-up-could-not-start-a-restored-folder.md)
- [Inputs lay only on reclaimable machines](bug-inputs-lay-only-on-reclaimable-machines.md)
- [Our own files changed input folders](bug-our-own-files-changed-input-folders.md)
- [`ps` died where it could write no file](bug-ps-died-where-it-could-write-no-file.md)
- [`rm` deleted a lost run of the same number](bug-rm-deleted-a-lost-run-of-the-same-number.md)
- [Slurm's warning killed the cluster](bug-slurms-warning-killed-the-cluster.md)
- [Four small faults of clusters](bug-small-untruths-of-clusters.md)
- [A new Zarr array refused a resume](bug-a-new-zarr-array-refused-a-resume.md)
- [A notice trusted a backup that had no copy](bug-a-notice-trusted-a-backup-that-had-no-copy.md)
- [The page showed other readings than the tables](bug-the-page-showed-other-readings.md)
- [Open bugs of clusters](open-bugs-of-clusters.md)
- [Open bugs of programs and floods](open-bugs-of-programs-and-floods.md)
