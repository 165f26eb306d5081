# Rough ground misled an outlet with no slope

Found by a model that read the history. Below bumps of 1 m, an outlet took a slope of 0.0049 for 0.004, and its depth was 8 cm off.

## Cause

A slope was in doubt only if that of the nearer half differed by a factor of two. Both may be wrong alike, and a factor of two is a quarter of the depth.

## Fix

No rule can find a slope that the bumps hide, so such an outlet is refused, with the line to add. The floor is cut into eight parts, whose scatter gives the slope's standard error. Two of those errors, and the nearer half, must stay within a factor of 1.4.

That factor was 4/3 at first, which refused 19 of 45 real clips where the old rule refused 8. Among the refused was the Clark Fork at Missoula, a river of the sub-grid checks, whose doubt is a factor of 1.39. The case above has 1.43.
So 1.4 was chosen to lie between these two, and is no finding. Those clips were not counted again.

In a NumPy model on 3,000 random floors, the old rule accepted 92%, and one in twenty of those had a normal depth over 7.8% off. A limit of 10 to 15% on the standard error accepts 76 to 83%, and makes that 3.8 to 5.5%.

The first version refused a plain bed with a short rise before its outlet. So a floor that mostly lies on one line keeps the old rule. A median of the eight parts would have done that too, but was too noisy to tell dunes from bumps.

Only the lowest way out is judged, as before. Ground that is missing beyond the clip still bends the water, with any slope.

## Test

`test_an_outlet_on_rough_ground_is_asked_for_its_slope` and `test_an_outlet_below_small_bumps_needs_no_slope`.

## Still open

Bumps may line up by chance, and then show a wrong slope with little scatter. A model testing the fix found such a valley, which is accepted and 14 cm off: `test_known_issue_rough_ground_misleads_an_outlet_with_no_slope`.
