# Jets drove themselves in slits and behind steps

**Found by** a model that ran dam breaks through 150 random towns, to test [the new rules for walls](../../crests-and-steps.md). 4 m of water gives a front of 12.5 m/s. Two towns had steady jets of 20 and 25 m/s in 0.7.0, and at least six more had about 14 to 15.
Short steps gave the same, and the sum of all energy still fell, so only a bound on the speed shows it.

## The cause

Water that comes round a corner from beside a shut face is given the speed of the face that it enters, or every slanting bank would be rough. That gift has a limit, and both forms of it were too high.

- **Beside a line** it was √2 times the crosswise speed of *either* cell. In a slit, the jet's own fast water downstream allowed the gift upstream, and each corner could double its energy.
- **Elsewhere** it was the *sum* of a cell's two crosswise velocities. At a wall one of those is 0. But in the lee of a step both are open, so a stream of 6 m/s kept a sideways jet of 12.

## The options

These are the greatest speeds in m/s of five towns.

| the limit beside a line | slit | gap in a bank | third | step | house's corner |
| --- | --- | --- | --- | --- | --- |
| as in 0.7.0, with the new rules for walls | 25.0 | 23.0 | 17.5 | 15.8 | 14.9 |
| only water that comes counts, still times √2 | 16.4 | 23.0 | 17.3 | 15.7 | 14.9 |
| 1.2 times its whole speed | 15.3 | 20.9 | 14.5 | 15.8 | 15.0 |
| its whole speed | 13.9 | 13.5 | 11.3 | 15.0 | 15.0 |
| and elsewhere the fastest crosswise face, not a sum | 13.9 | 13.4 | 11.3 | 15.0 | 10.8 |
| and a parallel face counts only if water comes from its side | 11.8 | 8.4 | 9.5 | 9.7 | 10.8 |
| **that whole speed everywhere, and away from lines at most the sum too** | 11.8 | 8.4 | 8.4 | 9.7 | 10.8 |

The fastest crosswise face was too little. A river of four cells at 45° went from 9% too deep to 21%, and a narrow bridge lost half a percent. The last rule gives both back exactly.

## The fix

No water is given more speed than the water that comes has. That takes the place of the measured factor: a diagonal current's whole speed is √2 times its part through a face anyway.
The fastest of the 150 towns now has 12.4 m/s, and their mean fell from 9.5 to 8.8. Fifteen slanting chutes kept their depths to the percent. It is no proof that no jet is left.

It costs a root and about 16 other instructions for each vector of faces, in every flood. A flood changes only where a gift was too great.

**The test** is `test_a_dam_break_in_a_town_gains_no_energy_and_outruns_no_front`.
