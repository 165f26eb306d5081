# Bugs: outside stores

- [`cancel` exited with 0, and the last save was not in the store](a-found-save-was-not-owed.md)
- [`cancel`, `rm` and `wait` did not wait for the store](commands-did-not-wait-for-the-store.md)
- [`keep-results` deleted results that their store lacked](an-age-deleted-unstored-results.md)
- [A cluster stopped before it had stored or handed over its work](a-cluster-stopped-before-it-stored.md)
- [A notice gave the store up after four seconds](a-notice-gave-the-store-up.md)
- [A notice stored nothing while it wrote stored exports again](a-notice-wrote-stored-exports-again.md)
- [A replaced object was cut to its old length](a-replaced-object-was-cut-to-its-old-length.md)
- [A replaced object was not named](a-replaced-object-was-not-named.md)
- [A run advised a new submission for an export that its store had](advice-ignored-the-store.md)
- [A run of a restored registry ignored its stored results](an-old-registry-ignored-stored-results.md)
- [A run that had stored nothing kept other commands from its store](a-spent-claim-locked-a-store.md)
- [A shutdown could unmount the store before the notice](systemd-unmounted-the-store-first.md)
- [A store lost an audit's finding](a-store-lost-an-audits-finding.md)
- [A store made a notice miss its last save](a-store-made-a-notice-miss-its-save.md)
- [A stored run was told to start again](a-stored-run-was-told-to-start-again.md)
- [A stored save was ignored after a change of size](a-stored-save-was-ignored-after-a-reshard.md)
- [After a partition was mended, a run waited for a store that it didn't need](a-run-waited-for-a-needless-store.md)
- [An upload waited for one slow disk, or for the leader's mount](an-upload-waited-for-one-machine.md)
- [Another user's command deleted stored results](another-user-deleted-stored-results.md)
- [Fetching thousands of stored exports used up an agent's open files](stored-exports-used-up-open-files.md)
- [One bad read or one rotten upload cost all stored work](a-stored-save-was-replaced-unchecked.md)
- [One hung mount starved all other stores, and the anchor](a-hung-mount-starved-other-stores.md)
- [One lost export kept every later save from the store](a-lost-export-stopped-all-storing.md)
- [Results were stored under the mount point](results-were-stored-under-the-mount-point.md)
- [Runs waited for their stores for ever](stores-waited-for-ever.md)
- [Stored maps of another solver came without a word](another-solvers-maps-came-without-a-word.md)
- [Stored results of 0.6.0 were refused](stored-results-of-0-6-0-were-refused.md)
- [Two clusters both accepted a run for one empty store](two-clusters-took-one-empty-store.md)
