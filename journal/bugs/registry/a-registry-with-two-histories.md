# A registry with two histories

Two testers found mirror images of one bug.

- A model testing the core put back an image of the founder from when it was alone. It booted first and led. The two sound voters then copied its empty log over their own.
- A model testing the operator's tools restored all voters from a backup. A former voter kept the abandoned log. At the next reboot the voters copied that, and lost all that was confirmed since the restore.

Recovery took the log with the highest term. Raft allows that only if every term was won under the newest voters.

Every request between members now carries a *lineage*: the ids of the log's memberships, and the last that it shows as committed. A log that has gone on without such a change has *branched*. No Raft request passes between the two.

| case | what happens |
| --- | --- |
| The branch has confirmed nothing, has not changed its voters, and lacks some of the other's | It stops at once, counts as unsound, and takes the other log when that one's voters answer |
| Otherwise, if the other log is a former voter's, or the branch has most of its voters | That log is given up |
| Otherwise | Both are kept, and stay apart |

The first rule was at first "a branch always gives way". The second find showed that a former voter which returned after a month would then have erased that month.
The second version, "the shorter gives way", still let one later voter undo what three restored voters had confirmed, and kept a voter that had missed a `--trust-disk` out for ever. A model testing this fix found both.

Two histories could also give one id to different entries, since both go on from the same term. When no proven disk answers, the next term is now the clock's second. Nothing else rests on the clock.

A random identity for each history was the other option. It needs a new disk format, and doesn't say which history is right: after a power cut every start is from unproven disks.

[A later fix](a-stale-voter-unseated-a-restored-cluster.md) and [witnesses](../../witnesses.md) narrowed these rules.

## What is still open

- A restored majority that has confirmed work keeps it, and the later history is lost. One of the two must be.
- A branch that has both changed its members and dropped the entries from around the fork can't be told from a descendant.
- Five tests are back as known issues. In each, every disk that answers is exactly as it was at a moment when going on was right: a voter put back with its memory, an image that the admin vouches for,
  a sole voter, an emptied founder, and a run whose record and machines are all out of sight. A rule that stopped them would stop that right case too, so the only fix is to wait for every machine that might exist.

Tests: `crates/raft/tests/group/images.rs`.
