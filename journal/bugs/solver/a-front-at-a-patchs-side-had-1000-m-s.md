# A front at a patch's side was mapped at 1,000 m/s

**Found by** a model comparing floods with short steps. A pond that spilled westward over a ledge had a `max_speed` of 1,286 m/s for 11, and a cell below was 2.94 m deep for 0.57. Eastward it was right. 0.6.1 had it too.

**The cause.** A cell's west and north faces belong to the next patch, which may wait twice as long. Such a face kept its flux while the cell drained. The wait's check counted the cell's own steps and not the face's, and the speed was that stale flux over what was left.

**The fix** has three parts. The figures are the worst of four directions and four offsets, over short steps.

| | ledge: m/s | ledge: m | levee: m/s |
| --- | --- | --- | --- |
| 0.7.0 | 1,274 | 2.5 | 7.3 |
| each face is checked for its own wait, and no cell is faster than its faces | 2.2 | 1.2 | 0.9 |
| and water that has just been let go has twice its haste | under 0 | 0.45 | 0.0 |

I had expected the first two to do. But a wait that is within the limit is still too long for water that starts from rest: its patch was judged by its waves, before it had any speed. With twice the haste its neighbours no longer wait.
That also mended the eastward fronts, which had been 1.3 m/s and 0.76 m off. A front that has run for some cells is within 0.1 m/s and 0.1 m.

**The cost** is about ten instructions for each vector of cells. Water that stands against a weir counts as let go, so those patches wait half as long.

**The tests** are in python/tests/test_flood_fronts.py.
