# The journal

Each page is one design decision, one check or one bug: the problem, the options with their numbers, the choice, and the wrong guesses.
A page tells what was true when it was written, and says at its top if a later one supersedes it. [The docs](../README.md#docs) have today's behaviour and figures.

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
| [the-target](the-target.md) | the large city and a catalogue on 64 machines, with and without three faults, and a county on paper |
| [rounds-between-machines](rounds-between-machines.md) | what a round consists of on noisy machines, blocks that follow the machines, and workers that stay awake |
| [rehearsing-the-city](rehearsing-the-city.md) | why the large city's rounds took twice their work, what a move costs, and models of the cures |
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
| [recorded-choices](recorded-choices.md) | why a choice waits for the record, and a proposal does not |
| [origins-of-exports](origins-of-exports.md) | keeping the exports of an abandoned try out of the results |
| [signals-under-the-watch](signals-under-the-watch.md) | signals without tracing, and a listener that never blocks |
| [controls-for-trials](controls-for-trials.md) | when a trial may blame a kernel |
| [one-list-of-inputs](one-list-of-inputs.md) | links and companion files, alike for `run`, `submit` and `verify` |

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
| [three-faults-at-once](three-faults-at-once.md) | slow machines, a rack on notice and a loss in one run; half a share or none; machines that are too slow to answer |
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
| [listings](listings.md) | how a resume tells an import's listing from a search, and sees new names on a cluster |
| [hearing-what-a-program-opens](hearing-what-a-program-opens.md) | how a resume sees every file and variable, and what that costs |
| [checks-that-write-nothing](checks-that-write-nothing.md) | `verify`'s overlay, inputs on a tmpfs, and the times and companions of shipped files |
| [nothing-waits-for-one-machine](nothing-waits-for-one-machine.md) | restores, copies and repairs beside a slow disk or link |
| [copies-no-longer-yield](copies-no-longer-yield.md) | taking out the rule that starved saves, and what that costs |
| [racing-uploads](racing-uploads.md) | storing a part from its quickest holder |

## The standing cluster

| page | subject |
| --- | --- |
| [agents](agents.md) | what counts as silence, the leader's load, and machines that are half alive |
| [forgetful-voters](forgetful-voters.md) | keeping Raft safe when a voter's disk comes back empty or old |
| [disk-identities](disk-identities.md) | two leaders after a wipe, a Raft id for each disk, and seeded faults |
| [power-cuts](power-cuts.md) | four of five voters going on unaided, what that gives up, and the proof for each count |
| [founding](founding.md) | emptied disks that hung a cluster, or founded a second |
| [founding-is-an-act](founding-is-an-act.md) | `cluster init`, and a `--found` that works once |
| [anchor](anchor.md) | a place outside the cluster that shows a restored registry what it lacks |
| [registry-format](registry-format.md) | letting stored state gain fields while old files still open |
| [rolling-upgrades](rolling-upgrades.md) | upgrading a machine at a time, while runs end under the build that they began with |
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
| [sharing-the-disks](sharing-the-disks.md) | a limit that follows the free room, quotas, an age with no clock, and nodes that outgrow the memory |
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
| [results-in-place](results-in-place.md) | opening results where they lie, with no copy |
| [one-gate-for-removal](one-gate-for-removal.md) | the one function that lets confirmed work go |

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
| [bends-and-tips](bends-and-tips.md) | arcs for bends, smooth channels among sub-grid cells, and why a narrow gap stays wrong |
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
| [catalogue-at-scale](catalogue-at-scale.md) | 5,000 events beside slow and lost machines, and what kept their cores idle |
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
| [slowed-films](slowed-films.md) | slowing a film that falls off a cliff, and why that was taken out |
| [sudden-fronts](sudden-fronts.md) | why lone cells under a sudden front stay too fast |
| [brief-peaks](brief-peaks.md) | why brief peaks keep their long steps |
| [losses-from-rain](losses-from-rain.md) | losses that are taken from the rain |
| [crests-and-steps](crests-and-steps.md) | weirs as walls, crests by their true length, and drowned steps |
| [sound-sewers](sound-sewers.md) | why sewers made energy, and how near they now come to SWMM |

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
| [attributes-and-markers](attributes-and-markers.md) | units and missing values in a layer's attributes |
| [receptors-by-steps](receptors-by-steps.md) | a house takes only the water on its own side of a wall |
| [labelled-arrays](labelled-arrays.md) | following the coordinates and units of Python's arrays and tables |
| [one-call-one-view-of-s3](one-call-one-view-of-s3.md) | why nothing about S3 outlives a call |

## Checks and measurements

| page | subject |
| --- | --- |
| [what-stays-by-design](what-stays-by-design.md) | four limits that were examined as bugs |
| [verdicts](verdicts.md) | each loss and wrong result of 0.6.1, with its test or why it has no fix |
| [admitted-losses](admitted-losses.md) | each loss that 0.6.0 admitted, with its verdict |
| [what-deletes-data](what-deletes-data.md) | every place that deletes or overwrites users' data |
| [simulator](simulator.md) | its shape, the bugs that it found, and its long runs |
| [one node](one-node.md) | the node as a state machine with two drivers, what that cost, and the faults planted in it |
| [promise-check](promise-check.md) | clients' records under faults, held against each promise |
| [last-check](last-check.md) | the same for 0.7.0, with slow machines and upgrades |
| [breaking-0.7](breaking-0.7.md) | the last changes of 0.7 against floods, disks and names that nobody tuned on |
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
| [the-cost-of-0.8s-solver](the-cost-of-0.8s-solver.md) | three floods beside 0.7.0, after the fixes of walls, levels and fronts |

## Bugs

Each page has the cause, the fix and the test. [The known issues](../README.md#known-issues) are those that are open.

| area | subject |
| --- | --- |
| [The solver](bugs/solver/README.md) | edges, levels, structures and time steps |
| [Sewers](bugs/sewers/README.md) | pipes, structures and SWMM's files |
| [A flood's inputs](bugs/inputs/README.md) | rasters, series, shapes and their units |
| [Continuing a flood](bugs/continuing/README.md) | kept states, and runs that go on from them |
| [Programs](bugs/programs/README.md) | Python, C and Rust, and the checks of their kernels |
| [Resuming](bugs/resuming/README.md) | what a resume must notice, and what it must let pass |
| [Saves and recovery](bugs/saves/README.md) | records, copies, repairs and damaged data |
| [Outside stores](bugs/stores/README.md) | folders and buckets that outlast a cluster |
| [Results and printed lines](bugs/results/README.md) | the results folder, `fetch`, `verify` and output |
| [The registry](bugs/registry/README.md) | voters, elections, founding and restored disks |
| [Clusters](bugs/clusters/README.md) | the queue, agents, drains, notices and Slurm |
| [Status and the page](bugs/status/README.md) | `ps`, progress and the web page |
| [Tests](bugs/tests/README.md) | tests that were wrong themselves |

[Open bugs of clusters](open-bugs-of-clusters.md) and [of programs and floods](open-bugs-of-programs-and-floods.md) say why some stayed open.
[A change in S3 that no node meets](a-change-that-no-node-meets.md) is no bug.
