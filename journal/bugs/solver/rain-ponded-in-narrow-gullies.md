# Rain ponded in narrow gullies beside a river's mouth

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** a model that checked [the stop for other valleys](guessed-walls-dam-other-valleys.md) on a river's wall.

**How it showed.** A gully of four cells stood 1.26 m deep against the wall, for 0.06 m with a free `[[boundary]]`. The run ended with code 0.

**The cause.** Valleys under six cells wide were walled but not watched, to spare ordinary terrains the stop.

**The fix.** A narrow one is watched too if it is an outlet, by the rule that finds those. Water that stands 0.5 m deep there stops the run, which prints the lines to add.
Any other dip stays a plain wall: a pond in it spills another way within 32 cells and 3 m.

**What failed.** I first left gullies open, and stopped the run only if they ran deep. On squares of real terrain, compared with the same flood on 20 more cells all
round, that was worse than the wall: of 15 floods that changed by over 0.3 m, 11 got further from the larger one. In another, 90% of a river left by a gully
without ever being 0.5 m deep there. So neither guess is safe.

Then I watched every dip. That refused the Bitterroot at Missoula, for three cells of noise in its own floodplain.

| floods with a river that are refused, for any reason | before | every dip | outlets only |
| --- | --- | --- | --- |
| 120 on real terrain | 7 | 10 | 7 |
| the same under rain | 15 | 21 | 15 |
| 24 generated basins under 120 mm/h | 0 | 2 | 0 |

**The tests** are `a_pond_in_a_narrow_gully_beside_a_mouth_stops_the_run_too`, which was a known issue, and `a_dip_in_a_rivers_floodplain_stops_no_run`.
