# Bugs: the registry

- [`--trust-disk` did nothing for a moved folder](trust-disk-ignores-a-moved-folder.md)
- [`cluster init` at several agents made several clusters](several-inits-made-several-clusters.md)
- [`cluster up` could not start a restored folder](cluster-up-could-not-start-a-restored-folder.md)
- [`rm` deleted a lost run of the same number](rm-deleted-a-lost-run-of-the-same-number.md)
- [A drain gave the votes to dead machines](votes-go-to-dead-machines.md)
- [A forgotten `--trust-disk` defeated the anchor](a-forgotten-trust-disk.md)
- [A leader that alone lacked the anchor stopped the cluster](a-leader-without-its-anchor-stopped-the-cluster.md)
- [A leader whose entries never arrived](a-leader-whose-entries-never-arrived.md)
- [A machine that had left came back](a-machine-that-had-left-came-back.md)
- [A new leader counted no copy as missing](count-after-a-new-leader.md)
- [A new leader raised a false alarm](a-new-leader-raised-a-false-alarm.md)
- [A notice dropped the results of a lost run](a-notice-dropped-a-lost-runs-results.md)
- [A purged log hid a restore from a client](a-purged-log-hid-a-restore.md)
- [A registry with two histories](a-registry-with-two-histories.md)
- [A reinstalled founder made a second cluster](founder-makes-a-second-cluster.md)
- [A restore failed a complete run that had a store](a-restore-failed-a-complete-run-with-a-store.md)
- [A restore let a revoked user back in, and deleted kept results](a-restore-undid-the-admins-word.md)
- [A restored registry called a complete run lost](a-restored-registry-called-a-complete-run-lost.md)
- [A restored sole voter led beside the real one](restored-sole-voter-leads-again.md)
- [A run that ended while the anchor was away lost its save](a-run-that-ended-without-its-anchor-lost-its-save.md)
- [A run that was queued at the backup started from zero](a-queued-run-of-a-restored-registry.md)
- [A run whose number was given out again never started](reused-number-hangs-for-ever.md)
- [A sole voter waits for a machine that has left](sole-voter-waits-for-a-machine-that-left.md)
- [A stale voter unseated a restored cluster](a-stale-voter-unseated-a-restored-cluster.md)
- [A trial restore stopped the real cluster](a-trial-restore-stopped-the-real-cluster.md)
- [An orderly shutdown leaves three voters (open)](an-orderly-shutdown-leaves-three-voters.md)
- [An unreadable or damaged registry file kept a voter out](unreadable-registry-file.md)
- [Emptied seeds can found a second cluster beside the first one's machines](second-cluster-beside-survivors.md)
- [Machines deleted runs that the registry did not know, and kept results that it had removed](unknown-runs-were-deleted.md)
- [New addresses or names stopped the registry for good](new-addresses-stop-the-registry.md)
- [New voters were shown before they could outvote the old ones](voters-were-shown-too-early.md)
- [Removed variables stayed on a former voter](removed-variables-stay-on-a-former-voter.md)
- [Results aged while nobody could fetch them](results-aged-while-nobody-could-fetch-them.md)
- [Results that were whole on other machines were lost with the voters' disks](results-were-lost-with-the-voters.md)
- [The registry stopped on disks without inodes, or that root had filled](registry-stops-on-a-full-disk.md)
- [The saves of a run that was queued at the backup were drained away](unrecorded-saves-were-drained-away.md)
