# Bugs: programs

- [`each` turned times into whole numbers](each-turned-times-into-numbers.md)
- [`Grid::for_each` left old halos](for-each-left-old-halos.md)
- [`init` after `fillna` took quadratic time](init-after-fillna-took-quadratic-time.md)
- [`submit` made copies of links](submit-made-folders-of-links.md)
- [`verify` failed on a file of the user's second group](verify-failed-in-a-groups-folder.md)
- [`verify` hung on a named pipe](verify-hung-on-a-named-pipe.md)
- [`verify` overwrote a file on a share that was mounted late](verify-wrote-to-a-late-mount.md)
- [`verify` printed another user's control characters](verify-printed-control-characters.md)
- [A C program's threads held up its node](a-c-programs-threads-held-up-its-node.md)
- [A cache of xarray's made saves unusable](a-cache-of-xarrays-spoilt-the-saves.md)
- [A cached work array failed a correct run after a kill](cached-work-array-failed-after-a-kill.md)
- [A cell's row was taken for a layer](a-cells-row-was-taken-for-a-layer.md)
- [A choice was made twice](a-choice-was-made-twice.md)
- [A cut-off child's value was saved](a-cut-off-childs-value-was-saved.md)
- [A database counted without its journal](a-database-went-without-its-journal.md)
- [A global that one C kernel leaves for another passes unseen](c-globals-pass-unseen.md)
- [A kernel kept a script's files open](a-kernel-kept-a-scripts-files-open.md)
- [A kernel that overflowed its stack was not named](crashed-kernel-is-not-named.md)
- [A kernel's forked child saw the parent's later writes](forked-child-saw-later-writes.md)
- [A log hid a kernel's state](a-log-hid-a-kernels-state.md)
- [A path as a task's argument failed on a cluster](path-as-an-argument.md)
- [A piped argument reached only one node](a-piped-argument-reached-one-node.md)
- [A program that failed after its flow was complete](failure-after-the-flow-passed.md)
- [A program's floating-point traps killed its nodes at saves](floating-point-traps-kill-nodes.md)
- [A program's own files were cut short on nodes](a-programs-own-files-were-cut-short.md)
- [A pure kernel saw a later state of a `local`, or a later working folder](pure-kernels-saw-a-later-local-or-folder.md)
- [A pure kernel saw a value that the script set later, under another name](pure-kernels-saw-later-values.md)
- [A pure task saw a passing value](a-pure-task-saw-a-passing-value.md)
- [A Python grid's first halos were not its neighbours' cells](python-first-halos.md)
- [A reduction's second total was discarded as scratch](a-total-was-discarded-as-scratch.md)
- [A reduction's sum of small whole numbers wrapped](small-sums-wrapped.md)
- [A restart forgot what was known of a script's variables](restart-forgot-variables.md)
- [A script's clean-up deleted its output](a-scripts-clean-up-deleted-its-output.md)
- [A script's exit code after its flow was ignored on nodes](a-scripts-exit-code-was-ignored-on-nodes.md)
- [A second flow in a package was dropped](second-flow-in-a-package.md)
- [A seeded draw of dask's depended on the nodes](a-seeded-dask-draw-depended-on-the-nodes.md)
- [A snapshot in a loop repeated its first value](snapshot-repeats-its-first-value.md)
- [A stale cache, or a cached draw, passed unseen](caches-passed-unseen.md)
- [A static Fortran program crashed at its exit](a-static-fortran-program-crashed.md)
- [A stored traceback was taken for a kept view](a-stored-traceback-kept-a-view.md)
- [A task on a block left old halos](a-task-on-a-block-left-old-halos.md)
- [A time limit missed what a program does after its flow](a-time-limit-missed-what-follows-the-flow.md)
- [A trial blamed a sound cache for its own confinement](a-trial-blamed-a-sound-cache.md)
- [A trial left the first step in a kernel's own file](a-trial-rewrote-a-kernels-file.md)
- [A trial stalled a run for ten minutes](a-trial-stalled-for-ten-minutes.md)
- [A trial wrote to the user's file and pipe](a-trial-wrote-to-a-file-and-a-pipe.md)
- [A trial's process id was another node's](a-trials-process-id-was-another-nodes.md)
- [A variable that differed between nodes passed behind a wrapper](variable-behind-a-wrapper.md)
- [A wrapper hid a program that was killed before its flow](a-program-killed-before-its-flow.md)
- [A wrapper's last step looked killed](a-last-step-looked-killed.md)
- [An added block was missing from its neighbours' halos](added-block-is-missing-from-halos.md)
- [An exit code that the block returned was dropped](a-returned-exit-code-was-dropped.md)
- [An exit handler that called `_exit(0)` failed the run](a-sudden-exit-failed-the-run.md)
- [An export that fell behind kept old versions in memory](exports-fall-behind.md)
- [An index in a variable took its row for a layer](an-index-in-a-variable-took-its-row-for-a-layer.md)
- [An object that an argument held twice reached the kernel as two](shared-objects-in-an-argument.md)
- [An option after a script's name was ignored](options-after-a-script-were-ignored.md)
- [Arguments from a program's own allocator had no bound](an-own-allocator-had-no-bound.md)
- [Bad input that a kernel found exited with 1](kernels-bad-input-exits-with-1.md)
- [Code in an argument, or behind a library's base class, was not checked](code-in-arguments-and-subclasses.md)
- [Correct kernels were refused for assigning to a name](kernel-refused-for-a-name.md)
- [Correct Python scripts were refused](correct-scripts-were-refused.md)
- [Data that differed between nodes passed in a table with a work column](data-in-work-tables.md)
- [Data that differed between nodes passed inside a work array or a factorization](data-in-work-arrays-and-factorizations.md)
- [First values that did not fit their type were changed](first-values-that-do-not-fit.md)
- [Four more places hid a value that differed between nodes](variables-were-not-followed.md)
- [In C, a tile in the group of an array's tile had another home](c-group-has-two-homes.md)
- [Kernels ran after `ll_close`](kernels-run-after-close.md)
- [More correct Python scripts were refused](more-correct-scripts-were-refused.md)
- [Nodes did not compare the argument of `ll_declare_array`](array-argument-is-not-compared.md)
- [Numba froze values unseen, and a harmless one was refused](numba-froze-unseen-values.md)
- [Old versions piled up behind a slow reader](old-versions-pile-up.md)
- [One call of `np.empty` hid differing data in every work array](np-empty-hid-differing-data.md)
- [One listener waited for every file system](one-listener-waited-for-all.md)
- [Padding made equal tiles differ](padding-in-tiles.md)
- [Pinned packages were not the ones that ran](pinned-packages-were-not-the-ones-that-ran.md)
- [Pure kernels lost the program's rounding and traps, and the library tripped them](pure-kernels-lost-rounding-and-traps.md)
- [Small numbers of different types had one digest](small-numbers-had-one-digest.md)
- [Small tiles took `--memory` once for each size](small-tiles-escape-the-memory-bound.md)
- [Stale bytecode ran for modules in other folders](stale-bytecode-in-other-folders.md)
- [Stale bytecode ran in place of a module](stale-bytecode-ran.md)
- [The checks' reruns disturbed correct Python scripts](trials-disturbed-the-script.md)
- [The guard of memory missed most of some runs](memory-that-was-not-counted.md)
- [The guesses at a script's end were wrong](guesses-at-a-scripts-end.md)
- [The preloaded library disturbed three more tools](preloaded-library-disturbed-tools.md)
- [The watch changed what signals do](the-watch-changed-what-signals-do.md)
- [The watch remembered every temporary folder](the-watch-kept-temporary-folders.md)
- [Threads changed the last bits of a Python run](threads-changed-the-bits.md)
- [Three narrowed checks passed wrong results, and a reused solver was refused](narrowed-checks-and-a-reused-solver.md)
- [Trials copied a database into memory](trials-copied-a-database.md)
- [Two endings of a C program hung](two-endings-of-a-c-program-hung.md)
- [Two folds of a Rust reduction shared one total](rust-folds-share-a-total.md)
- [What a script later gave to a compiled object's field was not compared](compiled-objects-later-fields.md)
- [What tasks left in a very large array passed unseen](very-large-arrays-were-not-tried.md)
- [What tasks left in variables passed unseen](tasks-changes-passed-unseen.md)
