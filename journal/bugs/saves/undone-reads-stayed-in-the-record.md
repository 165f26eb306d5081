# Undone reads stayed in the record

**Found by** a model reading the roll-back for machines that can't vouch for their inputs. It was shown only in a story, and not on real processes.

**How it would show.** The record keeps the first values of `flow.read`, so that a node whose save is lost can walk to its tiles and name them. If those values came of a
damaged input and were undone, a later stop for a lost save could name the wrong tiles. No result depends on them.

**Cause.** The record took a node's values only if they were more than it had.

**Fix.** It takes any that are not a prefix of its own. Every node reports its values again after a roll-back and before the next save, so the longest sound ones are back by then.
Clearing them at the roll-back would have lost those of the committed save meanwhile.

**Test.** `reads_that_were_undone_do_not_stay_in_the_record`, which failed before.
