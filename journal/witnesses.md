# Witnesses against a registry that goes back in time

A voter's disk that is put back looks just as it once rightly did. Until now only other voters' logs could show that. An agent without a vote, or the client
that had submitted a run, knew better and was never asked.

## The rule

The leader gives its agents and clients a *confirmation*: the id of its last entry that a command waited for. They keep it, and show it to every leader. Members pass it on
in every request. A log *lacks* it if its own last such entry is earlier.

- A leader that lacks one confirms nothing more, and all members stop. They go on from a log that has it, even one of an earlier term. They had confirmed nothing, so nothing is lost.
- A member that has it refuses a later leader that lacks it. Raft alone would have overwritten the true log.
- If everyone answers and nobody has it, `--trust-disk` gives it up. The next leader then commits an empty entry that counts as later work, so the flag is needed once.
- A new leader confirms nothing until the machines without a vote have called, or for 3 s.

| other option | why not |
| --- | --- |
| A count of confirmed edits in the registry's state | Only a leader could check it, after its election had doomed the true log. Members that upgrade from different snapshots would also count differently |
| The last committed entry, of any kind | An image's housekeeping passes it within a second |
| A flag of its own for giving work up | `--trust-disk` already meant that for a lost majority. It gives nothing up while any voter or seed is silent |
| Stop an image that has confirmed work too | A machine that was off for a month would stop a cluster that was restored on purpose, and no log could hold both. A client is told once, by a refusal |

## What a model testing this found

| how it showed | cause | fix |
| --- | --- | --- |
| After a lost majority, one `--trust-disk` left no leader if the survivor lagged | Only the flagged member could give work up, and a member didn't notice that its own election had skipped the work | Any member's flag counts, and a member that lacks work looks again twice a second |
| A restore drill elsewhere made its user's next command stop the healthy cluster | The copy's term is the clock's second, and so later | [Only its client is told](bugs/registry/a-trial-restore-stopped-the-real-cluster.md) |
| A restart of the agents forgot what a client had shown | It was only in memory | An agent that has no leader stores it |
| After an `rm`, a client isn't told that its run's number is another's | The entry is purged, so the log can't tell | [Snapshots keep where each leader began](bugs/registry/a-purged-log-hid-a-restore.md) |

## Costs

Restoring all voters now needs `--trust-disk` once, if anyone remembers later work. A command makes one more round trip, and writes 100 bytes. A heartbeat is up to 50 bytes longer after
new work. The files are not synced, so a power cut may cost a witness its last half minute. After an election with a dead worker, the first command waits up to 3 s. The wire is at 9 and the registry at 7.

## Where no evidence survives

Partly superseded: [an anchor](anchor.md) and [`cluster init`](founding-is-an-act.md) bring in the evidence that most of these rows lack.

In each case below there is a second history, in which going on is right and is promised, and in which every disk, memory and message within reach is the same. No rule can
act differently in the two. Waiting in both would mean waiting for every machine that may exist.

| what happened | the history that looks the same |
| --- | --- |
| Of three voters, one lags, one is put back with its memory or vouched for, and the third is silent, as is every witness | The third died just before the work was submitted. The cluster must survive that one loss |
| A former sole voter is put back, and nobody who answers has heard of later work | It rebooted at the moment of its image |
| The founder and all of its `--join` are emptied, and the others are off | The first founding. A client's confirmation of another cluster doesn't help, since it also outlasts starting anew on purpose. Once an old machine calls, a cluster with no runs holds back |
| Such a registry knows a run only as queued, and all machines with its saves are silent | The run never started, and those machines died |
| A sole voter reboots, and a machine of its `--join` has left | It is an image, and that machine has come back and taken the vote. Here we wait. `a_restored_sole_voter_waits_for_a_machine_that_had_left_and_has_since_taken_its_vote` builds that history |
| Agents are emptied one by one, and one has rejoined the old cluster meanwhile | That agent was cut off while the vote moved on, and the cluster lives. Here too we wait |

Each keeps a test that is expected to fail. The others are in `crates/raft/tests/group/images.rs` and `crates/cli/tests/standing/gone_back.rs`.
