# Bugs: the registry

- [A drain gave the votes to dead machines](votes-go-to-dead-machines.md)
- [A leader whose entries never arrived](a-leader-whose-entries-never-arrived.md)
- [A machine that had left came back](a-machine-that-had-left-came-back.md)
- [A new leader counted no copy as missing](count-after-a-new-leader.md)
- [A new leader raised a false alarm](a-new-leader-raised-a-false-alarm.md)
- [A purged log hid a restore from a client](a-purged-log-hid-a-restore.md)
- [A registry with two histories](a-registry-with-two-histories.md)
- [A reinstalled founder made a second cluster](founder-makes-a-second-cluster.md)
- [A restored registry called a complete run lost](a-restored-registry-called-a-complete-run-lost.md)
- [A restored sole voter led beside the real one](restored-sole-voter-leads-again.md)
- [A run that was queued at the backup started from zero](a-queued-run-of-a-restored-registry.md)
- [A run whose number was given out again never started](reused-number-hangs-for-ever.md)
- [A sole voter waits for a machine that has left](sole-voter-waits-for-a-machine-that-left.md)
- [A stale voter unseated a restored cluster](a-stale-voter-unseated-a-restored-cluster.md)
- [A trial restore stopped the real cluster](a-trial-restore-stopped-the-real-cluster.md)
- [An unreadable or damaged registry file kept a voter out](unreadable-registry-file.md)
- [Emptied seeds can found a second cluster beside the first one's machines](second-cluster-beside-survivors.md)
- [Machines deleted runs that the registry did not know, and kept results that it had removed](unknown-runs-were-deleted.md)
- [New addresses or names stopped the registry for good](new-addresses-stop-the-registry.md)
- [New voters were shown before they could outvote the old ones](voters-were-shown-too-early.md)
- [Removed variables stayed on a former voter](removed-variables-stay-on-a-former-voter.md)
- [Results that were whole on other machines were lost with the voters' disks](results-were-lost-with-the-voters.md)
- [The registry stopped on disks without inodes, or that root had filled](registry-stops-on-a-full-disk.md)
- [`--trust-disk` did nothing for a moved folder](trust-disk-ignores-a-moved-folder.md)
- [`cluster up` could not start a restored folder](cluster-up-could-not-start-a-restored-folder.md)
- [`rm` deleted a lost run of the same number](rm-deleted-a-lost-run-of-the-same-number.md)
