# Files that were never read refused a resume

Superseded: the watch that this page mended has been replaced, with its tests, by [one that hears every file](../../hearing-what-a-program-opens.md).

Found by a model testing the preloaded library, which had brought them in. `--resume` was the way out.

**Fixed: a new file in a folder that SQLite synced or `flock` locked.** Any open of a folder had counted as a listing, for the sake of `find`. The library now hears `fdopendir` instead.
`a_folder_that_is_only_locked_synced_or_reported_on_is_not_listed` failed before.

**Fixed: `du` and `git status`.** Once every entry of a listed folder counted, a script that records either was refused for any new file around it. Their listings are left out, by the tool's name. What they
report was never an input: sizes, and the contents of `.git`. A program that finds its data with `git ls-files --others` is missed.

The others can't be told from a real input by what the program is heard to do. Each way out that was tried turned a wrong refusal into a wrong result.

| stays refused | tried | outcome |
| --- | --- | --- |
| A new file that the pattern of `find` or a glob does not match | Leave out listings by `fdopendir` | A file that `find` would have found was missed, in `an_input_counts_though_it_is_linked_in_opened_for_update_or_found`. The pattern is in no call |
| An edited file that a script with `getsize` only looked at | Date only the files that are opened too | It resumed. A cache that is rebuilt by its source's time was mixed in, in `what_a_wrapped_script_imports_lists_and_dates_counts`. `is_file` and `getmtime` are the same `stat` |

**A file that the program rewrites just before `run` is killed** is refused too, and must be. A write through a descriptor that is open for update makes no call that names the file. So the launcher learns of it
only by looking, and a kill can come between the write and any look. The disk is then just as if the user had edited an input after the kill. Only the half second could be shortened.

**Open: two more refusals**, reproduced by a model that checked earlier fixes. A file that arrives while the program waits for it, and is rewritten with the same bytes after the stop, refuses the resume. A script with an SQLite log in its working folder resumes once, but not twice: by the second start the log exists, and SQLite reads it before writing it. A script that rewrites an existing GeoTIFF is refused at the first resume. These refusals keep the saves and advise `--resume`. No fix was tried. The tests are in `python/tests/test_refused_resumes.py`.
