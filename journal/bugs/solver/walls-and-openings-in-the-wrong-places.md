# Free edges had walls and openings in the wrong places

**Found by** models testing the flood solver. The ridge was found while checking this fix. All ended with code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| A sill of 20 cm dammed a second river, and one that left at a slant was 25% too shallow | Only the outline's lowest valley was an outlet | Any valley is one if a pond at its foot would reach far up it before it spilt another way |
| A gully ponded 2.3 m deep, on ground that fell to the edge by 1 in 3 | The 16 cells of the fit crossed a ridge into a lower valley, so the bed seemed to rise outward | The fit ends at the ridge |
| Rain ponded in a polder | All ground under a sea's peak was a wall, whether the sea could get there or not | The sea is followed, over weirs and through culverts. Where only a high tide gets, a pond stops the run, which prints the lines to add |
| A river left through a building that was cut out at the border | All nodata that joins the border was an edge | A small bite is a wall if water runs past it to a lower part of the outline |

The first, third and fourth ask where water would go, and share one search, in `edges/walk.rs`.

## Checks on real ground

Rain fell on 22 random squares of 100 cells from two real terrains. Each was compared with the same rain on a square with 30 more cells all round. Cells that were
over 0.3 m too deep fell from 150 to 4, nearly all by the rule for ridges. Those over 0.3 m too shallow rose from 440 to 540. I did not look at each: a pit whose far
rim is outside the square drains, and nothing inside shows that rim.

## Set aside

| option | why not |
| --- | --- |
| a wall wherever terrain resumes across the nodata | A creek that ends in a masked sea or river would be dammed |
| refusing a building | Its upstream face counts with the outlet's side, so no `[[boundary]]` could close the one and not the other |
| outlets only where an inflow's water leaves | It does nothing for rain |

Buildings that this rule misses [stop the run](buildings-that-let-water-out.md).

**The tests** are in `guessed_walls` and `slants`, in crates/flood/tests/solver. Three were known issues.
