# Another run's file failed a resumed script

**Found by** a model checking the record of clients' requests. Two runs of a script read `a.txt` and `b.txt` in a shared folder. `b.txt` was corrected and its run submitted anew, and the resumed run of `a.txt` failed.

**Cause.** The agent watches the folder that the script names, and inotify doesn't say who has read a file.

**Fix.** An agent knows what all its runs' scripts have told. For a script, it passes over the reading of a file that only another run's script has told of.

**Options.** Counting only what a script itself tells would have lost all that rasterio or NetCDF read for it, and so given wrong results. [fanotify](what-a-resume-can-not-know.md#more-evidence) can't tell a script's child from a stranger.

**What stays.** A reading by any other process still counts, and so does one by another run's compiled code. A file is missed if this script reads it only through a library, while another run on the machine opens it in Python.

**Test.** `test_another_runs_changed_file_fails_no_resumed_script`.
