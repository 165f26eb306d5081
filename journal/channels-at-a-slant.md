# A narrow channel at a slant to the grid

## The problem

A channel 100 m wide between vertical walls, in cells of 10 m, has a normal depth of 2.61 m. Turned on its grid, with or without dunes 0.1 m high, it was 2.54 to 2.85 m deep 1 km before its `slope` outlet.

Two measures tell the causes apart. The mean depth in the last 250 m shows the outlet. The water's slope between two reaches further up gives the friction slope, and so the depth that a long channel would settle at.
The second was a surprise: the walls' 0.05 m after 1 km is only the start of a backwater curve, which ends 12% too deep.

## The outlet

Its depth went by the bed of its last cells, and by a width that ends at corners of cells. These are 15 angles, each clipped at four lengths.

| rule | depth in the last 250 m |
| --- | --- |
| each face has Manning's speed, less the current along the outline | 2.48 to 2.84 m |
| scaled to the mean width and the mean floor of the last 96 cross-sections | 2.52 to 2.80 m. Square to the grid, the floor alone took it from 2.51-2.71 to 2.60-2.62 |
| and with the channel's direction in place of the current | 2.60 to 2.67 m, and 2.49 to 2.52 at 45° |
| and with each cross-section sampled a little aside of the last | 2.60 to 2.67 m, and 2.51 to 2.54 at 45° |

I had expected the second row to do. But the walls slow the water beside them, so it moves sideways to reach an even speed at the outlet, and the law took that for a river at a slant.
At exactly 45° the cells make a channel 106 m wide, whose normal depth is 2.52 m. Every cross-section met them in the same way, and so counted the same wrong width.
About 0.01 m of what remains is the walls' own backwater. The worst case, 2.67 m, runs one cell aside for every two, where the cells make it 98 m wide.

I first applied this to every valley, and all tests passed. A sweep of other shapes then showed a V-shaped river up to 0.20 m too shallow, where the old law was within 0.01 m: a sloping bank has no error of width to mend, and measuring one adds noise.
So only a flat floor between walls is corrected. A channel in a flood plain was up to 11 cm off, and is now within 4 cm. Banks that are one cell wide pass for walls at some angles, and gain nothing: the worst of 13 angles was 9 cm off, and is now 14 cm, at exactly 45°.

The corrections are also bounded, so that a stated slope still means what it says on ground that is no channel. The width counts only if the outline's is within 1.5 cells of it. The floor moves by no more than its last 24 cells are rough,
so a change of slope further up moves nothing, and by at most a tenth of the depth, so a trough dams no trickle.

## The walls

[Faces now reach to a wall's true line](walls-and-banks.md), which supersedes this part.

Each corner of the staircase loses some energy, as any corner does in an upwind scheme that conserves momentum. Half the cell gives twice the corners at half the loss, so the error falls only with the square root of the cell, as the slow layer by the wall thins.

| cells across, at 20° | 5 | 10 | 20 | 40 | 80 |
| --- | --- | --- | --- | --- | --- |
| the solver | 19% | 11.7% | 7.7% | | |
| 0.5.0 | | 11.1% | | | |
| a plain C program with the same momentum rule, in an endless channel | 17% | 11.2% | 7.6% | 5.3% | 3.8% |

I tried other rules in that program, on ten cells at five angles from 5° to 43°. The last column is the loss at an opening of 40% in a straight channel, in velocity heads of the opening.

| rule | too deep | an opening's loss |
| --- | --- | --- |
| today's: water from a shut face keeps its speed, up to the face's own | 5 to 11% | 1.00 |
| it is at rest | 7 to 24% | |
| it has the face's own speed | 4 to 11% | |
| it keeps its speed, with no limit | unstable | |
| faces beside a wall take no momentum from their sides | 4 to 7%, but down to −5% on twenty cells | |
| they take none from ahead or behind | unstable | |
| they take none at all | −1 to 2% | 0.04 |
| they go by Bernoulli's law | 1 to 3% | unstable |
| only the faces at corners do | 1 to 3%, and half of that on twenty cells | unstable |
| all faces do | 1 to 4% | 0.21 |

Three of those looked like cures until the last column. A face can't tell a stair from an abutment, so whatever takes the loss from one takes it from the other, and a bridge or a breach that holds no water back errs on the unsafe side.
A real cure needs the wall's true line, from cut cells or finer terrain. So the scheme stays, and the manual gives the error.

A later attempt told the two apart from outside, in a new C program of the same kind. Faces beside a wall took no momentum, unless they were within three cells of the abutment.

| rule | too deep, at five angles from 5° to 43° | an opening's loss |
| --- | --- | --- |
| today's | 6 to 15% | 1.07 |
| no face beside a wall takes momentum | −1 to 2% | 0.03 |
| only those away from the abutment take none | −1 to 2% | 1.14 |

So that would cure it. But the program was told where the abutment is. The solver would need a layer of the ground tile that marks straight walls, for walls that are wet or dry by turns, and that was not built.

The outlet's test is `a_narrow_channel_leaves_at_its_normal_depth_at_any_angle`.
