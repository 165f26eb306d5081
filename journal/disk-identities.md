# A Raft id for each disk

This replaces most of the design in [a voter whose disk has forgotten](forgetful-voters.md).

## The problem

Found a group alone, commit three entries, grow it to three voters, and commit more. Wipe the founder, restart it, and cut
it off while it has replayed only the membership in which it voted alone. After 10 s it led, committed, and lacked a
confirmed entry. Raft ids were hashes of machine names, and openraft's docs describe exactly this under "Node IDs Must Not
Be Reused".

We had thought that the floor covered it: a starting member could not stand until its log reached the longest that it had
heard of. But a floor may name an entry that never commits, so the member asked again every second and lowered it. It asked
the voters of *its own* newest membership. Halfway through the replay that was itself alone, so the floor fell to nothing.
The random test had missed it, because it had no partitions and no changes of membership.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| never lower the floor by an older membership | mends this case, and keeps a member inside Raft that is not yet fit for it, behind filters on votes and elections |
| new ids alone, with nothing else | an old image brings its id along. And with two voters, one wiped disk would stop the group for good |
| a new id for every disk that may be old | after a power cut every disk may be old, and no majority would be left to admit the new ids |
| force a new membership when the majority is gone | never reuses an id, but a member must forge an entry and a term, and two could do so at once |
| **new ids for empty disks, and a copy of the best log for disks that may be old** | chosen |

## The design

- A Raft id is drawn at random and stored on the disk. A membership gives each id's machine. A call for the right machine and
  the wrong id is refused as such, and the leader then adds the new id as a learner and swaps it for the old. To Raft, a
  wiped disk is now a member that crashed for good.
- A disk that its bookmark proves starts Raft at once. It used to ask the others first, and to wait 10 s if one was silent.
- Any other disk stays out of Raft and writes nothing. Once enough have answered, it takes their highest vote and copies
  their most advanced log, in one rename. This is the recovery of Viewstamped Replication. It never passes through an old
  membership, and it doesn't matter if the copied log has entries that never commit.
- If a voter is silent and the proven voters are a majority by themselves, such a disk takes a new id too. The silent one
  may still count on an acknowledgement that the disk has forgotten, and a new id needs no waiting for that to lapse.

Gone are the floor, the loop that lowered it, the filters on votes, pre-votes and transfers, the switch that held elections
off, the founder's flag, and writes of a file that is not trusted. The bookmark, the birth stamp and the round of questions
remain, since all three are about old images, which a new id does nothing for. The crate did not get shorter: the swap and the
next section cost what was saved.

## When the majority is gone

With one of two voters wiped, nobody can swap anything. So the empty disk copies the survivor's log whole and takes its
predecessor's id. That is the one reuse, and it needs every member to answer and half of the disks to be left.

With two of three wiped, release 0.1.0 went on from the third. That looked harmless, since whatever the third lacks is lost
anyway. But the third can be a voter that was replaced long ago and never heard, and the two wipes can be months apart. The
three would then lead beside the real group. So this now waits for `--trust-disk`.

Working through that showed one more gap. For a change of one voter openraft skips the joint step, so going from two voters
to one needs no word from the one that is dropped, which then believes in the pair for ever. Every change now goes through a
joint membership, so that a majority of the old voters has stored it.

A disk that has no witness, such as a founder's image from when it was alone, now waits for all of `--join` too. It used to lead
after 1 s.

## Three voters after a power cut still wait for all three

New ids can't lift that. Say C goes down, B's disk is imaged, A and B commit an entry, A dies, and B is put back and rebooted.
B and C then hold, byte for byte, what they would after a power cut at the moment of the image. One history may go on and the
other must wait, and no id or counter on B's disk tells them apart, since it is in the image. It would take a counter outside
the disk that survives a reboot, such as a TPM's.

## Evidence

`crates/raft/tests/group/faults.rs` runs six machines behind relays that hold messages up and deliver them late. A client on
every machine writes and reads without pause. A wave has two to five of: a stop, a restart, a reboot of one or all, a pause of
up to 13 s, three kinds of partition, and a change to two, three or five voters. It also has one wipe, one image of any age, or one
file cut short. The test checks for one leader a term, one item at each place, no stale read, no lost item, one history on
all members, and that every voter gets its vote back without an admin.

320 seeds of 8 waves all passed at the first try, 40 at a time on a busy machine: 11,417 faults, 2,983 leaders and 273,688
confirmed items. The command was `RAFT_SEEDS=100..140 RAFT_WAVES=8 cargo test -p ledgerline-raft faults`, and then seeds 200 to 479.

To see that the test can fail, three parts were switched off in turn, on seeds 100 to 119:

| switched off | seeds that failed, of 20 |
| --- | --- |
| the new id for an empty disk | 1 |
| recovery, so that every disk is believed | 4 |
| the copy of the best log | 4 |

## What is left

- Where a voter is silent and the proven ones are no majority, as when four of five come back from a power cut, the rest
  still rely on 10 s having ended that voter's elections and leases.
- The faults follow the seed, but their timing doesn't, so a failing seed may not fail again.
- An old image is believed if every member that it names and every seed answers, and all are as old or are empty.
