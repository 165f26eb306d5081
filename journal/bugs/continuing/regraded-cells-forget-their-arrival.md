# A second continuation forgot when raised ground had been flooded

Found by a model testing floods. A field was flooded at 1,476 s, raised between two runs, and flooded deeper. A third run gave it an arrival of about 10,000 s.

**Cause.** A regraded cell starts its records afresh, and gets the earlier ones back at the run's end. The fork is kept before that. The third run starts
from the fork, and the cell no longer stands out as regraded.

**Fix.** At the end, every cell takes a kept arrival that lies before the run's own start.

**A wrong guess.** The first try stopped clearing the arrival. Both the bug's script and the test passed, since they compared two runs, and both runs had become
wrong: the kernel writes an arrival whenever the peak crosses the threshold. A model that read the code doubted it, and the test gained a comparison with the
first run's time, which failed. Taking the smaller time in the kernel would not do either, as a redone batch clears arrivals by the peak too.

**Test.** `test_raised_cells_keep_their_arrival_through_a_second_continuation`, which failed before the fix.
