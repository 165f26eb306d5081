# A breach at a bank's corner passed too little

Found by a model testing flood studies. At a corner of 30°, a gap of 12 m passed under 1% of the weir law's flow.

**Cause.** Each face cut its notch square to its own arm. Inside an acute corner that runs over the other arm and out again, and never reaches the low
ground between them. At any corner the cuts also part on the outside, and leave the tip standing in the gap.

**Fix.** A bent gap is also cut square to the line between its ends. Where that is shut too, as beside the tip, a face takes the direction that gets
lowest without crossing a weir. If none gets down to the floor within 60 m, the breach is refused with the height that it can reach.

The first try had only the search. It left the tip standing:

| corner | share of the gap between its ends | flow over the law's for 12 m: the search alone | with the cut through the bend |
| --- | --- | --- | --- |
| 30° | 0.26 | 0.22 | 0.22 |
| 60° | 0.50 | 0.28 | 0.28 |
| 90° | 0.71 | 0.37 | 0.69 |
| 120° | 0.87 | 0.43 | 0.83 |
| straight | 1 | 0.80 | 0.80 |

At 60° the gap is only three cells across, and passes 0.56 of the law for that width. A gap 10 m from the tip of 30° passes 0.12, through a wedge of that
order of width.

## A throat was left inside sharp corners

Those angles passed, but 30° by chance. From 40° to 70° the flow was 0.54 to 0.68 of the law for the line between the gap's ends, and 0.30 in cells of 1 m. The
gap's ends move to the corners of cells, which tilts that line, and the cut through the bend then ran into an arm. A cut along the line that halves the corner helped
a gap that is centred on the tip, and harmed one that only just turns it.

No one direction is right, so the choice is gone. Each face cuts along every direction that is square to some face of its gap, if that gets down to the floor without
crossing a weir. A straight gap has one such direction, as before. The last column is the same weir with no bank in the terrain, which is the most that a notch can give.

| flow over the law's, in cells of 2 m | before | now | with no bank |
| --- | --- | --- | --- |
| 40° to 70°, centred | 0.54 to 0.68 | 0.80 to 0.95 | 0.94 to 1.22 |
| 40° to 90°, turned by 12° or 22° | 0.49 to 0.76 | 0.65 to 0.99 | 0.70 to 1.11 |
| 40° to 90°, turned by 15°, with 0.5 m of the gap past the tip | 0.31 to 0.54 | 0.39 to 0.70 | 0.45 to 0.81 |
| 60°, in cells of 1 m | 0.30 | 0.82 | 0.90 |
| 20°, in cells of 1 m | 0.64 | 0.91 | 1.41 |
| 170° | 0.84 | 0.84 | 0.88 |

In the third row the law itself is too high: the water must pass the wedge between the arms, which is narrower than the line between the gap's ends.

Another model measured breaches on a line that jitters. They pass 5 to 14% more than before, as their notches are now wider at the foot.

**Test.** `test_a_breach_at_a_banks_corner_passes_what_fits_between_its_ends`.

## A gap under two cells across is refused

At 20° and 30° the gap's ends are 2.1 and 3.1 m apart, and cells of 2 m make that 4 m. The flow was 1.22 and 1.17 of the law. At 30° the old throat had hidden that.
No notch can mend it, since the weir alone passes more still. The weir's law could count only the line between the gap's ends, but a bent crest that falls only part
of the way does spill along all its length.

So it is refused: the ends of the gap, on the line as it was drawn, are under two cells apart, and under 0.57 of the gap's width apart (a corner of under 70°).
The message gives the cell size that serves. `test_a_corners_gap_under_two_cells_across_is_refused_with_cells_that_serve` takes that advice, and gets the law's flow.
