# The judge's test met half a save

`test_the_judge_passes_an_honest_record_and_catches_each_doctoring` failed once on a fresh clone of 0.5.0, with `KeyError: '0'` in `lose_a_copy`.
That function takes one copy of node 0's part out of every save that the record found on the disks of a cancelled run. One save had no part for node 0.

The question was whether a committed save had lost a part. The judge had passed the honest record one line earlier, so some save was whole. That
does not show that it was the newest committed one.

## The experiment

Three machines of 0.5.0 ran a ring of three nodes with `--save-every 0.02`. Each of 60 runs was cancelled at a random time after its first save. The
manifests on the disks were listed, and the run was resumed.

| | count |
| --- | --- |
| runs with a save whose three parts all had two copies | 60 |
| runs that resumed with at least the `tasks_saved` that they had shown | 60 |
| saves that lacked a part, and were newer than the whole one | 11 |
| saves that lacked a part, and were older | 4 |
| of those 15, saves that lacked node 0's part | 12 |

The newer ones were being written when the cancel came, and never committed. The older ones were being deleted after the next commit. The guess
had been that only the first kind exists.

So the product is right, and the doctoring assumed too much. It now leaves a missing part missing. It still takes a copy from every save that has
one, so the judge must still notice.
