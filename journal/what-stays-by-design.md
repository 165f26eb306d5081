# Four limits that stay

Each was examined as a bug, and follows from the design.

**After a power cut in which one of three voters dies, the cluster waits for its admin.** Two voters that have both restarted can't tell that from two disks
that were put back from images, while the third holds the only record of a confirmed run. Going on would lose that run and give its number out again. The brief allows
a stall, and `--trust-disk` is the admin's word that no disk was put back.

**Under Slurm, saves end with the job.** Slurm takes every machine's scratch folder at once, so each owner and its backup fail together, which is the brief's own
exception. Saves on a shared file system would be a new feature. `known_issue_results_that_a_job_has_not_fetched_outlast_it` shows it.

**A submitted program can read `machine.pem`, and no role only reads.** A program runs as the agent's user, with no sandbox, so whatever the agent can read, it can. Revoking
that file would not help while the program can read the next one. Only a sandbox or a user for each modeler would, and a cluster is for people who trust each other.

**If all voters' disks go, results on other machines can't be fetched.** The registry alone knows which files are a run's parts, and all its copies have then failed together.
The files stay on the disks, but putting them together again needs a salvage command, which would be a new feature. `known_issue_results_outlast_the_disks_of_all_voters` shows it.
