# Four of five voters after a power cut

## The problem

Five machines lost power in the middle of a flood, and four came back. The registry stayed down until the admin had restarted all four with `--trust-disk`.
A reboot takes the [bookmark](forgetful-voters.md#old-images) that proves a disk, so all four were *in doubt*, and a disk in doubt was no witness.

That rule was itself a fix. An earlier one allowed for one old image, and [two images then vouched for each other](bugs/saves/two-images-vouch-for-each-other.md).

## What can't be had

Say voters 3 and 4 go down, 1 and 2 are imaged, and 0, 1 and 2 commit an entry. Then 0 dies, 1 and 2 are put back, and all reboot. The four disks are byte for byte those of a power cut at the
moment of the images. So no rule goes on after the power cut and waits after the images. The only choice is how many other histories go on with it.

| option | verdict |
| --- | --- |
| wait for every voter | what we had. The commonest large fault needs an admin, who will give `--trust-disk` without knowing more than the voters do |
| always allow for one old image | the simplest rule. But it also goes on when two voters reboot beside two that stayed up, which is the bug above |
| confirm only what four of five hold | safe against two images, but five voters would survive one loss and not two |
| go on only if the logs end alike | a power cut under load leaves them unlike, and an idle cluster's images are alike |
| **allow for one old disk only if no voter that answers has kept its memory** | chosen. It adds only the histories that look like a power cut |

A disk that is plainly old, such as a copy, counts as that one. An empty one does not: it may have been wiped long ago, which is a second fault. The test of the two images passes unchanged.

A member remembers that it has seen the power cut. The four end their 10 s of grace at slightly different times, and the last two would otherwise see two proven disks and two in doubt, and wait for ever.

## The rule for each count

Of n voters, a commit is on more than half. With k back and one of those old, a holder is sure to be left if k - 1 is at least n / 2.

| voters | go on without a silent one |
| --- | --- |
| 1, 2, 3 | never |
| 4, which the leader never chooses | 3 |
| 5 | 4 |
| during a change | if that holds for the old voters and for the new |

`recovery/tests.rs` does not rely on that formula. For each count and five kinds of change it tries every state of every disk, every majority that may hold a commit, and every choice of the old image.
It checks that the shipped rule never goes on without a holder, and that after a power cut it never waits when it need not.

That says nothing of votes and timing. So `tests/group/faults.rs` has seeded power cuts of the real members under load: an image from before a change of voters, two voters that lag or are cut off, one that stays away,
and starts at different times. All 32 seeds of 6 waves passed, and so did 20 new seeds of the mixed faults. `RAFT_SEEDS=200..220 RAFT_WAVES=6 cargo test -p ledgerline-raft after_a_power_cut_four` runs some.

On five stand-in machines that lost power half-way through a flood of 17 s, the four that came back had a leader after 18.6 s, and the flood ended with the right maps after 50 s. That is 10 s of grace, and rounds of
questions that each wait for the dead machine.

## What is left

- Two old images, a silent third holder and two more voters that had missed the commit lose it, unless an agent, a client or the anchor remembers it. The likeliest way there is to put all voters back
  from block images and start four. The fifth is waited for only 10 s.
- If three machines lose power and one of them dies, the other four wait, with the advice to give `--trust-disk`.
- Three voters still need all three. That would take a counter off the disk that survives a reboot.
