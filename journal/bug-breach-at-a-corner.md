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

**Test.** `test_a_breach_at_a_banks_corner_passes_what_fits_between_its_ends`. Its case of 30° was an expected failure before.

## Still open

Those three angles pass, but 30° does so by chance. From 40° to 70° the flow is 0.54 to 0.68 of the law for the line between the gap's ends, and at 20° it is 1.23.
Finer cells are worse: 0.30 at 60° in cells of 1 m. The gap's ends move to the corners of cells, which tilts that line, and the cut through the bend then runs
into an arm. A narrow throat is left inside the corner.

I tried a cut along the line that halves the corner. It helps a gap that is centred on the tip, and harms one that only just turns it, so it was not kept.

| flow over the law's, in cells of 2 m | as it is | along the halving line |
| --- | --- | --- |
| 40° to 70°, centred | 0.54 to 0.68 | 0.80 to 0.96 |
| 30°, centred | within the test's limits | 1.17 |
| 40° to 90°, turned by 12° or 22° | 0.51 to 0.87 | 0.53 to 0.80 |
| 40° to 90°, turned by 15°, with 0.5 m of the gap past the tip | 0.34 to 0.53 | 0.29 to 0.41 |

The test is `test_known_issue_a_breach_at_a_sharp_corner_misses_the_weir_law`.
