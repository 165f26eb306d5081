# Making the sewer sound

## The problem

[The first sewer](sewers.md) balanced its water and agreed with SWMM on plain networks. But a ring at rest lifted its water by 2.2 m, a weir swung for ever, and a deep tunnel was 500 m off. All such runs ended well.
No test had asked for what must hold in any network. [One does now](../crates/sewer/tests/soundness.rs), on harsh random ones: pipes of 2 to 600 m, steep and adverse, with loops, weirs and tiny manholes.

## The scheme

Each row includes those above. The counts are of 1,000 networks that nothing had been tuned on, and of 244 public files.

| change | at rest: make energy | at rest: swing over 10 cm | steady inflow: swing over 10 cm | and over 1 m | public levels within 10 cm, of 5,585 | public flows within 5%, of 5,692 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 114 | 66 | 91 | 52 | 3,698 | 4,157 |
| rows of tables where the area changes | 116 | 58 | 91 | 53 | 3,724 | 4,184 |
| a fixed least inertia, and the area that it needs | 36 | 20 | 39 | 7 | 3,727 | 4,189 |
| structures solved for the levels that they leave | 36 | 20 | 37 | 6 | 3,721 | 4,177 |
| advection as a drag | 0 | 0 | 18 | 1 | 3,722 | 4,216 |
| no jumps in a conduit's limits | 0 | 0 | 14 | 0 | 3,722 | 4,219 |
| the level ahead by its own rise, and halved steps for very short conduits | 0 | 0 | 14 | 1 | 3,722 | 4,218 |

With those, 50,176 pipes cost the same as before, within 1%. The later changes were not timed. A fixed inertia also slows short pipes that are part full: a chain of 2 m had a peak 33% over SWMM's, and has 1.5% with halved steps.
[The argument for stability](../crates/sewer/src/stability.rs) takes the wet area for constant, so for part-full pipes only the test speaks.

| what failed | why |
| --- | --- |
| implicit heads with a fixed number of sweeps | Each sweep needs a ring, as a shorter step does. On a linear model of a box, 8 of Jacobi's leave 2.8 times the true inertia. Started from the last step's change, up to 8 are unstable. Better iterations were not tried |
| a fixed inertia with no added area | It made little energy, but 30 of 400 steady networks swung, for 9 |
| no swelling term, or no advection at all | They lost 123 and 152 public levels |
| a lagged or smoothed weight by the Froude number | It cured only some swings |

## The last 14 swings

SWMM swings in six of the worst eight too, so its terms were suspect. Each was turned off in turn, on the same 1,000 networks.

| change | still swing over 10 cm |
| --- | --- |
| no gain from a widening flow | 14 |
| no swelling | 11 |
| no brake on a narrowing flow | 7 |
| **that brake held at its greatest** | 4 |
| and swelling only in long conduits, or only in slow ones, or bounded by half the friction | 3 or 4 |
| and swelling faded towards the crown | 1 or 2 |
| and swelling only as water falls | 1, but 35 more of the 1,000 ordinary public levels below are off |
| **and swelling only as water rises** | 1 |

SWMM's weight σ falls from 1 to 0 between Froude numbers of 0.5 and 1. So the brake σ·Q² is greatest at 2/3, and beyond that more flow meets less resistance. That explains ten. I blamed short pipes for the next three, wrongly.
[One is left](bugs/sewers/a-siphon-swung-for-ever.md). Of another 1,000 networks three swung, by up to 0.24 m, and of 1,500 more none.

## A street that rings

A still pond over a large pipe made waves, but only with some lengths of step. They were those at which the grid's shortest ripples take two cycles, so that each answer of the node comes half a period late.
These are the worst standard deviations of the level over an outfall, in cells of 1 to 5 m, for up to 13 lengths of step.

| what a node heeds | mm |
| --- | --- |
| the last rate, and the whole cell | 660 |
| the whole cell, and a rate smoothed over 8 sights | 280 |
| the last rate, and half the cell | 510 |
| a rate smoothed over 2 sights, and half the cell | 130 |
| the mean of two rates and of two levels | 180 |
| **the mean of two rates, and half the cell** | 80, which is the pond's first sloshing |

Done everywhere, that adds to the lag's false inertia, and a pipe between two ponds sloshed for too long. So it is done only where a wave crosses 0.5 to 2 cells in a cycle. The waves had come between 0.7 and 1.4.
This is a measured cure, and no proof.

## Public files

482 files of seven public repositories were tried. Those that both engines route, and in which SWMM's own balance is within 2%, were compared for up to 12 hours, with SWMM's runoff as inflows. SWMM's steps were at most 0.5 s.
The fixes below were made on these same files.

| files | | levels within 10 cm | flows within 5% or 1 L/s | files with a level 1 m off |
| --- | --- | --- | --- | --- |
| 59 ordinary ones | before | 957 of 1,000 | 943 of 1,035 | 1 |
| | now | 977 | 967 | 1 |
| 187 of SWMM5plus | before | 2,557 of 4,442 | 2,969 of 4,513 | 27 |
| | now | 2,692 of 4,285 | 3,802 of 4,352 | 21, and 2 fail |

**The aim of 99% for the ordinary ones is not met.** Of the 23 levels that are off:

- 14 are in `beta`, whose horizontal ellipses are higher than they are wide. SWMM ignores their widths. Given those that it takes, all 209 agree, which would make 99.1%. The given widths are kept, and a note tells of the difference.
- 6 are in `test3`, and 2 in `delta`, where our surge rings for longer. In the last, `delta`'s `junc_Eout`, SWMM swings by a metre.

15 more were in `user3`. A drowned egg stores water by its width at 96% of its height, where SWMM's table has 0.31 of its greatest width and the true egg 0.47.

| files with a level 1 m off | by, m | whose |
| --- | --- | --- |
| 16 of the Calumet tunnel | 2 to 29, under heads of up to several hundred | It was up to 544, since SWMM's slot carries flow and ours did not. SWMM caps the speed in its friction at 15 m/s, and with that 29 becomes 12. The rest is about 3% of the head, in a surge that comes later here. Shorter steps don't mend it, and it is not traced |
| `extran1_horizontal_ellipse_final` | 4.0 | SWMM's, which gives an ellipse of 4 by 5 ft more area than its bounding box |
| 2 of `extran4_no_surcharge` | 1.8 | Ours. A pipe of 1.5 km fills, and both engines leap to the rim. Ours rings for minutes, and SWMM's implicit steps damp that. Both settle within 1 cm |
| a tall `user1`, and `RTT_section_mod3` | 1.1 and 13 | Ours. Bolted junctions store water, where SWMM's have no area. With none but what a step needs, `user1` agrees within 1 m. With steps of 0.03 s the other is 6 m off |
| `RTT_small_section` and `user3_tallManholes_noStorage` | 230 and 900 | Ours, likewise. These runs now fail. Steps of 0.125 s and 0.03 s brought them within 9 m, under heads of about 300 and 1,000 m |

### The area of a full junction

| option | verdict |
| --- | --- |
| only what a step needs | The medians agree as well. But a tenth of the single steps' peaks are then 0.8 m over their medians, for 0.07, and users get those |
| a sixth of a manhole at any height | `user1` was 125 m off |
| **that for 5 m, and then what a step needs** | It has the peaks of the second, and nearly the heads of the first |
| shorter steps wherever a file allows great heads | Many files seal every junction with 999 m, and never use that. All would pay 16 times |
| **a run that fails, and a step that the user shortens** | A share of the stored water did not tell the bad files from `test4`, which is right: both had 5%. The time for which the added water would feed the greatest flow did: 37 to 214 s, against 7. A pumped main is exempt, since its pump's curve sets its head |
