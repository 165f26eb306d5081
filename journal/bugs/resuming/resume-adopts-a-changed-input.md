# A resume adopted work that was done on a changed input

**Found by** a model testing the core, and by one that checked a cluster's record of requests. An input was overwritten during a run, which
failed as it should. The user put the file back and repeated the command, as the error advises, and got 167,034 for 1,200 with exit code 0.
`verify` passed it. Floods and clusters had it too.

## Cause

The agent checked the inputs when a node reported `Saved`, which is after its manifest is on the disks. That save never committed, but it was
whole, and the next command's search of the disks takes the newest whole save. It must: that is how a run outlives a lost record.

## Fix

Nothing outlives a process unless its inputs held. Once all that a save has is computed, and before the manifest is written, the node reports
`Sealing` and waits for its agent's `Seal`. The agent answers only if the pins hold, and else fails the run. The agent's list of the reports that
need this check has no wildcard, so a new kind of report must be judged.

`a_resume_adopts_no_save_that_was_made_after_an_input_changed` has a kernel overwrite the input, so it has no race.

| option | outcome |
| --- | --- |
| Void the later saves in the record | A kill can come first |
| Ignore saves that never committed | Loses saved work when the record is lost |
| Hand the pins to the node, which checks them itself | No round trip. But a node under a wrapper may see other mounts than its agent, and the rule for a lost copy would stand twice |
| **Ask the agent** | chosen |

## Cost

One round trip on a Unix socket for each node and save, and a new version of the frames. A save that 0.4.0 or earlier spoiled in this way can't
be told from a sound one, so such a run needs `--fresh`.
