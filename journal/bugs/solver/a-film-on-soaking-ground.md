# A film on soaking ground peaked by the length of a step

**Found by** a model that swept showers with infiltration, after [the fix to the film](rain-just-over-the-film.md).

**How it showed.** Bursts that left under 1.5 mm of water peaked from 98% low to 11% high, against short steps. The flows were about 0.2 m³/s or less.

**The causes.** The high peaks were the comparison's own. The flow falls by a tenth in half a second once the rain stops, and readings a second apart missed the short
steps' peak. With ten readings a second, none is high. The low ones were real. A face hardly moves in the step after it opens, and if the rain had stopped by then, the soil took
the water first.

**The fix.** On ground that soaks, steps also end 2.5, 1 and 0.25 s before the rain eases.

| random bursts that leave 1.03 to 1.6 mm | over 2% off | worst |
| --- | --- | --- |
| before | 12 of 120 | 100% low |
| a stop 0.25 s before | 179 of 200 | 37% high |
| and no easing in the step before it, which had foreseen a long one | 5 of 200 | 4% low |
| three stops | 0 of 200 | |

**The cost** is up to three short batches for each fall in the rain's rate, and for each frame of a radar, in scenarios with infiltration.

**The test** is `test_a_burst_that_only_just_wets_soaking_ground_peaks_as_in_short_steps`. Its first case was the known issue, and passes with no fix once the readings are close enough.
The other two failed.
