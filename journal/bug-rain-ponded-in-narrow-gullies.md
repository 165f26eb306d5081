# Rain ponded in narrow gullies beside a river's mouth

**Found by** a model that checked [the stop for other valleys](bug-guessed-walls-dam-other-valleys.md) on a river's wall.

**How it showed.** A gully of four cells stood 1.26 m deep against the wall, for 0.06 m with a free `[[boundary]]`. The run ended with code 0.

**The cause.** Valleys under six cells wide were walled but not watched, to spare ordinary terrains the stop.

**The fix.** That exception is deleted. Water that stands 0.5 m deep in any such valley stops the run, which prints the lines to add.

**What failed.** I first left gullies open, and stopped the run only if they ran deep. On squares of real terrain, compared with the same flood on 20 more cells all
round, that was worse than the wall: of 15 floods that changed by over 0.3 m, 11 got further from the larger one. In another, 90% of a river left by a gully
without ever being 0.5 m deep there. So neither guess is safe.

**The cost**, in runs that are refused for any reason:

| floods with a river | before | now |
| --- | --- | --- |
| 120 on real terrain | 7 | 10 |
| the same under rain | 15 | 21 |
| 24 generated basins under 120 mm/h | 0 | 2 |

**The test** is `a_pond_in_a_narrow_gully_beside_a_mouth_stops_the_run_too`, which was a known issue.
