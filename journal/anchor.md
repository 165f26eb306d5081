# An anchor outside the cluster

## The problem

Four tests showed confirmed work being lost in silence: a voter put back with its memory, an old image that the admin vouches for, a restored sole voter, and a run that was queued
at the backup and then started from zero. [Each has a twin history](witnesses.md#where-no-evidence-survives) in which every disk and message within reach is the same, and going on is promised.
I checked that argument, and it holds: no rule inside the cluster can act differently in the two. So the evidence must be kept where a restore doesn't reach.

## Options

| question | options | choice |
| --- | --- | --- |
| What it holds | The whole log, or only how far it has got | How far. A copy of the log would be a second registry, with users' variables in it. The witnesses' rules already stop a registry that lacks a confirmation, and let the admin give it up |
| Who names it | An edit in the registry, or the agents' option | The option. An image from before the edit would not know of the anchor |
| How it is written | One object that is replaced; a chain of conditional writes; a name for each point | Names. A deposed leader that writes late would take a single object back in time, and not every server obeys conditions. One listing reads all |
| When it is written | After each confirming commit, or before each answer | Before each answer that may show more than it has. After a commit is too late: another user's `ps`, or a repeated submission that a new leader answers from its log, shows work with no commit of its own |
| When it is read | As a leader takes over, or before each confirming commit too | Both, and every 10 s. A leader that is put back with its memory never takes over. It would then write an entry with the same term and index as the lost one, and nothing could tell them apart afterwards |
| A folder that lacks its mount | Make it; require the folder; require a mark | A mark, which `cluster anchor` writes. An empty mount point would otherwise pass for a new anchor |
| While it is away | Go on, and catch up later; or wait | Wait. What is confirmed meanwhile is just what a restore would lose unnoticed |

## A wrong guess

I first took confirmations to be enough. They leave the queued run: no command waits for a start, so a registry can lack a start and all its saves, and still have every confirmation.
Counting starts as confirmed work was the obvious cure, and is bad for clusters with no anchor. An old image starts its queued runs at once, would so have "confirmed other work",
and could no longer be stopped by a witness. So a point also has the registry's count of starts. A leader whose count is lower marks the runs that have no record as in doubt, and those wait
for machines that are down. It need not stop, since nothing that was confirmed is missing.

## Costs

With no anchor, nothing. With one, a command that changes something takes two listings, a write and a delete, and others take nothing unless the registry has moved on. The anchor is one more thing
that must be up, which is why it is not the default.

## What a trial found

Three agents had their anchor in a folder, and then in a SeaweedFS bucket. It went away while three users submitted, and the leader was killed meanwhile. None of the 27 and 21 submissions was lost or doubled.
Restored voters stopped with either. Three things were wrong, all in what the admin is told:

- With no leader and no anchor, commands asked whether most voters were up. An agent that could not take over now gives its reason.
- `cluster up --anchor` with a folder that was never marked said nothing for as long as we waited, 45 s. It now reads the anchor first.
- A server that hangs is only noticed after 60 s, so `ps --patience 14` took 70 s. That is open.

## What stays

Without an anchor, the three histories of `with_no_witness_an_old_image_goes_on_and_can_tell_what_it_has_lost` lose their last item. That is now a line of the README's limits.
Nothing checks that all voters were given the same anchor.
