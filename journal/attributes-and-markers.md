# Units and markers in a layer's attributes

**The problem.** A layer's attributes went straight into a scenario's keys. `unit` was ignored, so 35 times the water flowed in, and -999 was a floor.
Series, rasters and lines each had their checks, and attributes had none. Now tables and `receptors` share one reader, `scenario/attributes.rs`.

## What `unit` means

| option | verdict |
| --- | --- |
| Refuse it, unless a line's heights use it | Safe, but a register in feet would have to be edited. Nothing about it is in doubt |
| It converts only heights | A culvert's invert would be in feet and its diameter in metres, with no sign |
| It converts every attribute of its kind | Chosen. A pump has a level and a discharge, so it may be a list. Numbers in the scenario keep their keys' units |

A unit that converts nothing is refused, which catches `crest_m = 331` beside `unit = "ft"`.
The first version counted an attribute as converted only if it was no marker. The test that follows the printed remedy showed the mistake: with `missing` pasted in, the unit was refused.

## Which numbers are markers

| option | verdict |
| --- | --- |
| Compare an attribute with the other features', as a series does with its neighbours | A layer may have one feature, or a marker in most rows |
| Refuse every 0 and every number of nines | Refuses a floor of 9.99 m, a pad at 99 m, and a sea level of 0 |
| Take likely markers for empty | A true 0 would silently get the table's default |
| Compare likely markers with the ground, and ask | Chosen. It uses the 1 m and 20 m that a line's heights have, and `missing` as a series has it |

Only such suspects read the terrain, once, in the command's checks. A 0 above the ground passes, since that is the sea over its bed or a polder's dike. So a 0 that means "unknown" still passes on ground below 1 m.
