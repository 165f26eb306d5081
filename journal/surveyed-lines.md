# Lines as surveys give them

## A height that means "none"

A GIS gives the height 0 to a point that is added. In a levee at 13 m on ground at 10 m, that opened a gap, and a level of 12 m flooded the land behind. So did -999.

The first rule was to refuse a point under the ground whose neighbours stand well above. It misses the commonest case, a polder, where 0 is above the ground. And it refuses a levee whose lower end is tied into a knoll.
So a height is none if it stands apart from those beside it, and is 0, or a marker such as 999, or under *all* the ground up to those points. Neighbours of one height are judged together, since points are often added in a row.

A true crest of exactly 0 beside a step of over 1 m is refused too, and is written as 0.001. No raster tells it from a missing one.

No other reader takes heights from points. A culvert's `invert_m` is typed, and one far under the ground was already refused. Buildings have one stated height.

## A line that runs past the terrain

A levee from a register is longer than the model. It was refused, and its coordinate system was blamed.

| option | outcome |
| --- | --- |
| Move the outside points onto the border | The line then runs along an edge, which is refused if that is open |
| Cut off only the two ends | A winding levee leaves and comes back |
| Clip it into parts, each with its crest's slope | Chosen. A breach goes to the nearest part |

A slip in one coordinate would now open a gap, where it was refused before. So a single piece that leaves the terrain for over 10 km, and further than the terrain is long, is still refused.
A part that comes back only over nodata or a hill is left out, since it would have the whole levee refused.
Sections are clipped alike. An inflow is not, as nothing says how much of its water is meant for the terrain.
