# A continued run forgot a manhole's notch

Found by a model that compared random floods with their continued runs, before any release had it. Two of 32 with a sewer and a breach were 0.2 and 10 mm from one longer run, with no note.

**The cause.** Nodes [see their streets before the first step](manholes-were-shut-at-first.md). That task read the ground of time 0. So for one cycle, the water over a manhole in a notch stood too high by the notch's depth.

**The fix.** It reads the beds and the sub-grid tables of its own time, which costs nothing without a breach.

**The test** is `test_a_manhole_in_a_notch_changes_no_bit_of_a_continued_run`.
