# Bugs: clusters

- ["Any one zone may go" ignored machines without a zone](any-zone-may-go-ignored-a-machine.md)
- [30,000 inputs did not fit in a submission](30000-inputs-did-not-fit.md)
- [`resume` trusted holders that had just died](resume-trusted-holders-that-had-just-died.md)
- [`rm` beside `resume` wiped a live run](rm-beside-resume.md)
- [`submit` misjudged a name and a count](submit-misjudged-names-and-counts.md)
- [`submit` sent a password unasked](executable-takes-a-password.md)
- [A backlog of runs blocked a repair for good](a-backlog-blocked-a-repair.md)
- [A call from `progress` or a signal's handler panicked](a-call-from-progress-panicked.md)
- [A cancel raced with the lay-out of its run](cancel-during-lay-out.md)
- [A copy on a machine without cores blocked every resume](copy-on-a-machine-without-python.md)
- [A cut-off agent served a revoked user](cut-off-agent-serves-a-revoked-user.md)
- [A cut-off pair ran for ever, or was called a full disk](cut-off-pair-runs-for-ever.md)
- [A dead disk went on counting as a copy](dead-disk-counts-as-a-copy.md)
- [A dict failed if its folder was shared](a-dict-failed-in-a-shared-folder.md)
- [A drain bounced a node off a machine that was cut off](a-drain-bounced-off-a-cut-off-machine.md)
- [A drain counted machines without cores, and stopped a run's saves](drain-counted-machines-without-cores.md)
- [A drain let a copy go that could have mended the other](a-drain-let-a-damaged-copy-go.md)
- [A drain made a machine miss its notice](drain-puts-off-a-notice.md)
- [A drain of the leader restarted all nodes](drain-of-the-leader.md)
- [A drain waited in silence, while new runs prolonged the wait](a-drain-waited-in-silence.md)
- [A full port range failed the run](full-port-range.md)
- [A healthy machine was emptied for packet loss](healthy-machine-emptied.md)
- [A high run waited behind an overdue save](a-high-run-waited-behind-an-overdue-save.md)
- [A late request undid a later one](a-late-request-undid-a-later-one.md)
- [A link that lost large packets hung a run](link-that-loses-large-packets.md)
- [A long error filled every voter's memory](a-long-error-filled-the-voters.md)
- [A new Python is refused floods during an upgrade](a-new-python-is-refused-floods-during-an-upgrade.md)
- [A notice just after an election cost work](a-notice-just-after-an-election.md)
- [A notice that missed the launcher dropped a Slurm job's results](a-notice-for-the-steps-dropped-results.md)
- [A notice trusted a backup that had no copy](a-notice-trusted-a-backup-that-had-no-copy.md)
- [A password in errors, and variables on a machine that had left](two-secrets-that-stayed.md)
- [A pool hung if a thread was reading a result](a-pool-hung-if-a-thread-read-a-result.md)
- [A program that hung on a machine without cores stalled a resume](program-hung-on-a-machine-without-cores.md)
- [A program was shrunk in the queue](a-program-was-shrunk-in-the-queue.md)
- [A program's read-only folder blocked `resume` and outlasted `rm`](read-only-folder-outlasts-rm.md)
- [A relay's hung disk slowed a flood to a crawl](a-relays-hung-disk-slowed-a-flood.md)
- [A repair spent a notice on machines that were cut off](a-repair-spent-a-notice-on-cut-off-machines.md)
- [A resumed run waited for ever for a machine with slightly more memory](resume-waits-for-a-smaller-machine.md)
- [A run kept the number of machines that the cluster had at its start](copies-fixed-at-launch.md)
- [A run that never saves passed a higher one](a-run-that-never-saves-passed-a-higher-one.md)
- [A run waited for a sick machine that was up](a-run-waited-for-a-sick-machine-that-was-up.md)
- [A run without a save waited for its lost machines after an election](a-run-without-a-save-waited-after-an-election.md)
- [A slow upload was deleted as it arrived](a-slow-upload-was-deleted.md)
- [A Slurm job deleted results that it could not copy out](a-slurm-job-deleted-results-that-it-could-not-copy.md)
- [A Slurm job deleted results that nobody had fetched](slurm-deleted-unfetched-results.md)
- [A Slurm job left files in `/dev/shm`](slurm-leaves-bookmarks.md)
- [A Slurm job succeeded although its run had failed](slurm-job-hid-a-failed-run.md)
- [A Slurm job's spare copy kept its room after a `cd`](a-spare-copy-kept-its-room-after-cd.md)
- [A stalled repair kept machines for all of their notice](a-stalled-repair-kept-machines-on-notice.md)
- [A suspended client gave up as it woke](a-suspended-client-gave-up.md)
- [A task list ran another build's command after an upgrade](a-task-list-ran-another-builds-command.md)
- [A token refused an equal dict](a-token-refused-an-equal-dict.md)
- [A woken node empties a kernel's file](a-woken-node-empties-a-kernels-file.md)
- [An agent deleted the user's own `runs/7`](agent-deletes-the-users-folders.md)
- [An agent that kept restarting stopped saves, or the whole run](restarting-agent.md)
- [An empty pool of reclaimable machines refused runs](an-empty-pool-refused-runs.md)
- [An environment's build never ended](an-environments-build-never-ended.md)
- [An interrupted `submit` had no token](an-interrupted-submit-had-no-token.md)
- [An unreadable copy outlasted `rm`](unreadable-copy-outlasted-rm.md)
- [An unreadable copy was never replaced, and failed every run that needed it](unreadable-copy-is-never-replaced.md)
- [Another index's environment was reused](another-indexs-environment-was-reused.md)
- [Children outlived a supervisor that was killed](children-outlive-a-killed-supervisor.md)
- [Connections that proved nothing could use up an agent's descriptors](unproved-connections-exhaust-an-agent.md)
- [Copies counted without proof, and machines left with the last ones](copies-counted-without-proof.md)
- [Floods that were queued under 0.6.0 fail at an upgrade](queued-floods-fail-at-an-upgrade.md)
- [Four small faults of clusters](small-untruths-of-clusters.md)
- [Four things grew without a bound](what-grew-without-a-bound.md)
- [Inputs lay only on reclaimable machines](inputs-lay-only-on-reclaimable-machines.md)
- [Lost results were named up to 15 s late](lost-results-were-named-late.md)
- [Machines on notice went with the only copies of a save](a-repair-waited-for-a-dead-machine.md)
- [Nodes ran on a machine with `--cores 0`](nodes-on-a-machine-without-cores.md)
- [One full disk held up a repair, a drain or a resume](full-disks-hold-a-run.md)
- [One token stood for two jobs](one-token-two-jobs.md)
- [Programs restored without their modes failed every run](restored-files-without-modes.md)
- [Results that only salvage could give were lost](results-that-only-salvage-could-give.md)
- [Results waited on a Slurm job's disks until its last 25 seconds](results-waited-for-a-jobs-end.md)
- [Short runs outran the survey of the disks](short-runs-outran-the-survey-of-disks.md)
- [Slurm's warning killed the cluster](slurms-warning-killed-the-cluster.md)
- [Spare processes cut a program's own files](spare-processes-cut-a-programs-own-files.md)
- [Submissions and results were confirmed with too few copies](confirmed-with-too-few-copies.md)
- [Surplus copies of results stayed until `rm`](surplus-copies-of-results.md)
- [The deputy of a killed launcher could not keep a job's results](a-launchers-deputy-failed.md)
- [The first `resume` did not send a rotten input again](the-first-resume-missed-rotten-inputs.md)
- [The launcher asked for too few open files](open-files-were-miscounted.md)
- [The Python of a machine without cores failed every resume](python-of-a-machine-without-cores.md)
- [Two `cluster up` at once could pick one port](two-clusters-pick-one-port.md)
- [Two folders on a cluster were not what the program was promised](folders-on-a-cluster.md)
