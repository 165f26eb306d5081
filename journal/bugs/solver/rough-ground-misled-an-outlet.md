# Rough ground misled an outlet with no slope

Superseded by [stated-zeros-and-slopes](../../stated-zeros-and-slopes.md).

Found by a model that read the history. Below bumps of 1 m, an outlet took a slope of 0.0049 for 0.004, and its depth was 8 cm off.

## Cause

A slope was in doubt only if that of the nearer half differed by a factor of two. Both may be wrong alike, and a factor of two is a quarter of the depth.

## An attempt that failed

No rule can find a slope that the bumps hide, so the attempt refused such an outlet. It cut the floor into eight parts, whose scatter gave the slope's standard error. Two of those errors had to stay within some factor.
In a NumPy model on 3,000 random floors, that took the worst twentieth's error in normal depth from 7.8% to between 3.8 and 5.5%. On the solver it did not hold up:

| factor | outcome |
| --- | --- |
| 4/3 | It refuses the case above. But it also refuses 19 of 45 real clips, where the old rule refuses 8, and the Clark Fork at Missoula |
| 1.4 | It still refuses that river, whose doubt is a factor of 1.44 at one size of cell. The case above has 1.43, so no factor parts the two |
| 1.5 | The river runs. Of 40 bumpy valleys it refuses 24 more than the old rule, and 17 of those were within 3 cm. The two worst, 14 and 8 cm off, are still accepted |

Bumps that line up by chance show a wrong slope with little scatter, so the scatter says little of the error. The rule was taken out again, and the bug is open.

## Two more

**Asking every outlet on an uneven bed for its slope.** I refused any whose last 24 floors stray over 0.15 m from their line. That refuses both of the test's valleys, but also 34 of 45 fresh clips of three real terrains, where today's rule refuses 10. It was taken out.

**A better estimate.** In NumPy I fitted the slope to every cell of 1,000 of the test's valleys, with the valley's true shape taken off, which is more than any rule can know. The normal depth was still over 2.5% off in 35% of them, and over 5.2% in one of twenty.
