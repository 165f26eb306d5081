# Limits that stay

Each was examined as a bug, and follows from the design.

**After a power cut in which one of three voters dies, the cluster waits for its admin.** Two voters that have both restarted can't tell that from two disks
that were put back from images, while the third holds the only record of a confirmed run. Going on would lose that run and give its number out again. The brief allows
a stall, and `--trust-disk` is the admin's word that no disk was put back.

**Under Slurm, saves end with the job.** Slurm takes every machine's scratch folder at once, so each owner and its backup fail together, which is the brief's own
exception. So it is with results that [nobody has waited for](trusting-a-store.md), [if Slurm ends the job with no notice](bugs/clusters/a-slurm-job-deleted-results-that-it-could-not-copy.md). [If the command ends first](bugs/clusters/slurm-deleted-unfetched-results.md), they are fetched. The saves of a run that it
leaves unfinished or failed are not, since no later cluster can take a run over, and the job or the run's client then exits with an error. That part is superseded: [a store](outside-store.md) now carries the saves to the next job.

**A node that Slurm marks down keeps its scratch folder** until the user's next job there, which sweeps it. We gave a task handlers for five signals and marked its node down: it was killed, and none had run. A helper that
forked twice did survive to clean up under `proctrack/linuxproc`, but only by hiding from Slurm, which a job must not do and which cgroups prevent. A node that is really down runs nothing anyway.

**A submitted program can read `machine.pem`, and no role only reads.** A program runs as the agent's user, with no sandbox, so whatever the agent can read, it can. Revoking
that file would not help while the program can read the next one. Only a sandbox or a user for each modeler would, and a cluster is for people who trust each other.
