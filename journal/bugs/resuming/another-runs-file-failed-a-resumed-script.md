# Another run's file failed a resumed script

**Found by** a model checking the record of clients' requests. Two runs of a script read `a.txt` and `b.txt` in a shared folder. `b.txt` was corrected and its run submitted anew, and the resumed run of `a.txt` failed.

**Cause.** The agent watches the folder that the script names, and inotify doesn't say who has read a file.

**Fix.** When a file is opened that the script has not told of, the watch looks at what other runs of the same script on this machine have told. It finds them in `/proc`. If one has told of the file, the script opens it in Python, so that reading was not this run's. This serves `run` too.

**Options.** Counting only what a script itself tells would have lost all that rasterio or NetCDF read for it, and so given wrong results. [fanotify](../../what-a-resume-can-not-know.md#more-evidence) can't tell a script's child from a stranger.

**What stays.** A reading by any other process still counts, and so does one by another run's compiled code. Believing other scripts too would miss a file that they open in Python and this one through a library.

**Wrong guess.** Asking only the runs of the same agent left the finder's script failing, since its agents share one kernel.

**Cost.** One search of the machine's processes for each batch of events with a new file that the script has not told of.

**Test.** `test_another_runs_changed_file_fails_no_resumed_script` and `test_a_file_that_only_another_run_of_the_script_has_read_stops_no_resume`.
