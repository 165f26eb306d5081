# A resume missed inputs that it could have heard of

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by two models testing the preloaded library. Each case went on from its saves with exit code 0, and gave neither the old result nor the new. The tests are in
crates/cli/tests/undeclared.rs, and each failed before.

| what changed | cause | fix | test |
| --- | --- | --- | --- |
| An input that a wrapper touches | Any open for writing made the file the program's own | Only making or emptying it does. Otherwise it is an input until its bytes change | `an_input_counts_though_a_wrapper_touches_it` |
| One that it hard-links | Only the new name was heard | The old one counts as read, without the time that linking moves | `an_input_counts_though_a_wrapper_links_it` |
| A file of defaults that the program wrote, and then read | Its own files never counted | Those that it reads are noted as the command ends | `a_file_that_the_program_writes_and_reads_counts_as_it_was_left` |
| The first file of its kind in a listed folder | Only kinds that had been read counted | Every entry counts | `the_first_file_of_its_kind_counts_in_a_listed_folder` |
| An empty file appeared | It counted as none | It counts, unless the program saw it come | `an_empty_file_counts_when_it_appears` |
| A file that a static program read, or one without the library | Nothing was heard, and nothing said so | The library stands in for `execve` and its kin, and such a start is a doubt | `a_run_is_in_doubt_if_a_part_of_it_was_not_heard` |
| A variable behind `env=os.environ` in a `lambda`, an `async def` or a call of the script's own | Any `env=` was taken for a child's | Only that in a call of `subprocess` is | `every_variable_counts_for_a_script_that_computes_a_name` |
| A computed name in a script behind a wrapper | Only the command's own files were searched for that | So is each module that is loaded and not installed | `every_variable_counts_for_a_wrapped_script_that_computes_a_name` |

A model that tried these fixes found four more. Only the first was new.

| what changed | fix | test |
| --- | --- | --- |
| A plain argument that the program had written and read, after a kill | Only one that it never read passes for its log | `a_plain_argument_that_the_program_made_is_an_input_if_it_reads_it` |
| An optional module appeared | A new module in a folder of `sys.path` counts if the user's code names it in an import, or imports by a call. Counting all would refuse a resume for any new script | `test_a_new_file_counts_only_where_the_script_itself_has_looked` |
| A file that had arrived during the run and was opened for update | It counts unless it changes while it is open | `a_file_that_somebody_else_writes_during_the_run_counts_once_the_program_reads_it` |
| An inbox was filled again | What the program took away is noted as gone when the command ends, so not after a kill | `a_file_that_the_program_took_away_counts_if_it_is_there_again` |

## Who lists

Kinds of file and a list of words such as `glob` had been guesses at whether a listing was the importer's or GDAL's. Both are gone: `opendir` now looks at its caller. If that is Python, it takes
the interpreter's lock and reads the name of the running module. An audit hook from the package would have missed listings above its import and in children, and slowed every `id()`.
`test_a_new_file_counts_only_where_the_script_itself_has_looked` holds that. The few instructions for ARM have not been run.

## Cost

A new file in a listed folder refuses a resume even if the pattern would not match it. A program with a static or unheard part needs `--resume` every time, and that waives the other checks too. `ldconfig` and the
loader are exempt, since `ctypes` and `ldd` start them. Putting the library back into a cleared environment would avoid some of those refusals, but would leave no way to run a tool without it.

## An empty file that goes

This stayed open at first, for scripts that wait while a file `.hold` exists, which must be removed before they go on. Such a script and one that is steered by the file make the same calls and get the same
answers, so no rule can serve both. But one gets a refusal that names the file, where the other got a wrong result. So the file now counts like any other, and the first kind needs `--resume`. A lock that the
program itself opens for writing may still go. `an_empty_file_counts_when_it_goes` failed before, and `a_lock_of_the_programs_own_may_go` holds the other side.

## What stays

**The program's own file after a kill.** Nothing runs at the kill to note how it was left. Refusing every such resume was tried. Four tests of unchanged programs then
failed, such as one that prints its own log. The file's time can't decide, since the program may have written it up to the moment of the kill.

**Unheard starts.** `system`, `popen` and `execl` are not heard, which matters only if the program has itself dropped `LD_PRELOAD`, or `execl` starts a static one.
