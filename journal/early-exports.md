# Exports that leave a run while it goes on

## The problem

An export took a tile's final value, so a snapshot was a copy in another tile. That copy stayed in memory and in every
save until the list ended, and a run that was cancelled at 55% left nothing.

## Options

Only the third was built. The others were ruled out by reading the code, so they have no numbers.

| option | for | against |
| --- | --- | --- |
| 1. Keep the copies as tiles, spill them at once, and have `fetch` read them out of the saves | The store already copies, mends and reshards them | They never leave the saves. Every save reads them back to check them, every restore and reshard moves them, and an agent would read a tiles file whose room a node is reusing |
| 2. Keep the copies as tiles until the cluster has confirmed them, and then drop them | A save never waits | Whether a version exists would depend on timing, so cuts, restores and reshards would all need a new case. The bytes go to the backup twice |
| 3. The export is a task that writes to a part file, and **a node seals no save while a piece that it has written is not safe** | The engine, the manifests and the coordinator know nothing of it. Parts already have copies, repair, scrubbing, `rm` and a checked download | A save waits for a copy and a commit, if its node has just exported |

With the third, a task that a save includes has its piece in a part that the registry names, and any other task is run
again after a loss. Kernels are deterministic, so it then writes the same piece, and the very same piece was already allowed
twice. Nothing has to be taken back after a roll-back or a change of node count.

A file is *ready* when its pieces add up to the count of bytes that the last task of its `export_now` wrote down. Node 0
repeats those counts in its final part, so a complete result can't be put together without a part that has been lost.

Ready files go to `ledgerline-partial/`, and the command's exit code is not 0. With them in place beside a failed report, a script
that globs `depth_*.tif` would have taken half a run for a whole one.

## The tiles that make a map

Writing the compressed chunks early was not enough for floods. Each snapshot also declares a tile for each chunk's
compressed bytes, its overview and its length. Reusing those tiles fails because a compressed chunk's size differs each
time, and zeroing them frees the disk but not the memory. So `with_scratch_tiles` has the walk shrink each to one byte, and
adds a task that overwrites it. The engine needed one change: an output of another size than its old version gets a new buffer.

A discarded tile keeps its record, its name and its line in `tiles.jsonl`. That is part of the resident memory below.

## Numbers

Rain on 1,024² cells, with 100 snapshots that make 360 MB, on 2 nodes with a save each second. Three runs each in turn, on a
machine whose load was above its cores. Release 0.2.0 is a release build and the other a dev build, so the times show only
that nothing is far off.

| | 0.2.0 | early exports | the same, no snapshots |
| --- | --- | --- | --- |
| a node's peak of tiles, MB | 248 to 249 | 43 to 46 | 45 |
| its peak resident memory, MB | 300 to 303 | 82 to 100 | 68 |
| its folder of saves at its largest, MB | 396 to 399 | 88 | 82 |
| wall time, s | 13.2, 6.6, 6.6 | 17.6, 5.9, 6.3 | 2.8 |
| processor time, s | 32.2, 29.0, 28.0 | 26.0, 24.1, 25.0 | 10.6 |

## Wrong guesses

- `snapshot` looked like the place for this, since it is the same call. But it changes the list, so the saves and results of
  released programs that use it would no longer resume or verify. It also lets several calls fill one file. It stays as it was.
- The part format was to be version 3. The test that flips every bit showed that 3 turns into 1 or 2, which are read too. It is 4.
- One try at each part seemed enough for a run that is not complete. A fetch just after the leader's machine was killed then
  found no file ready of 36, since a new leader learns who holds what only as the machines dial it. It now says "later" until
  each part has a holder or is known to be out of reach, and the client tries five times. The test of two losses passed four
  times before it showed this.

## What it costs

- Early parts are data that the run doesn't compute again. If every copy of one is lost, the run says so and must be started
  anew. `run` keeps one copy, where a save has two. [Both have since changed](lost-early-exports.md).
- The rule about seals is in `node-io` and not in `node`, so the simulator doesn't exercise it. Tests with real agents do:
  with the rule switched off, the test of two losses ends with "frames/010.bin … some of it is lost".
