# After one crash, no save committed for the rest of the run

Found by a model testing the core, under `run` with default options.

## How it showed

Node 0 had an early task that waited for a long chain elsewhere. Meanwhile it ran later tasks, whose outputs node 1 took over.
After node 0 was killed once, 2,400 of 3,001 tasks were done and none saved, and nothing said so.

## Cause

Rule 16 says that no save commits until a restarted node has redone the tasks whose outputs it had handed over. It was tested
against that node's *prefix*, which one waiting task holds back however much else has been redone. The coordinator then announced
no further save until the prefix moved. A broken link did the same, with no restart.

## Fix

A node keeps the positions of the writers that it has taken over from since the last commit. When the link breaks it asks the old
owner about each (`Message::Doubt`), and the owner answers once that task has started (`Message::Started`). The answer carries the
owner's newest cut, as a handover does. Only unanswered writers still go into the cut as a demand on the owner's prefix. The
coordinator tries a save that failed the commit test again after 5 s, or four of its durations, even if no prefix has moved.

The other way was to put the positions into the manifest and test them at the commit. That changes the format of saves, and makes
each acknowledgement as long as the node's window.

## Test and cost

`a_restarted_owner_vouches_for_a_handover_although_an_earlier_task_still_waits` in `crates/cli/tests/handovers.rs`. The simulator
still fails with rule 16 switched off. It costs 24 bytes for each handover between two commits, and two messages for each after a break.
