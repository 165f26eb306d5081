# Changes from a base case, return periods, and levels at houses

All three are made from *sheets*: a member's maps, cut into pieces that are the same for all members. So no node holds a grid, and nothing depends on blocks or on the order in which members end.

## Changes

A member that ends before the base has to keep its sheet, which is 8 bytes a wet cell. The base therefore starts first. Solving it alone beforehand would bound that memory, but would idle a cluster for one member's time.

## Return periods

Each cell needs the greatest depth that members reach at some summed rate, and memory must not grow with the members.

| option | bytes a cell, for 5,000 events of 1 in 10,000 years and a period of 10 | error |
| --- | --- | --- |
| keep all depths | 20,000 | none |
| keep the deepest, until their rates are enough | 8,000, and it grows as the rates shrink | none |
| a histogram of rates | 2,048, even for four members | a bin, even for four members |
| solve twice, or read the members' files back | little | none, but twice the time, and those files have left the nodes |
| **the deepest, in a list of at most 256. If that could be too short, near depths share an entry** | 2,048, and 32 for four members | none up to 256, and beyond it up to 3% plus 8 mm, on the safe side |

The two cases are one piece of code, and differ only in the key by which entries are merged. Which applies is decided from the rates before the run. I first thought of coarsening a list only when it overflows, which is exact more often.
But then the result depends on the order of the members, and so on the machines.

Rates are whole numbers, so sums are exact. A member's is rounded up and a period's down: in floating point, ten times 0.01 is less than 0.1.

## Houses

The greatest level inside a footprint is the wrong figure. With `buildings` it is rain on the roof, and an address point there is always dry.
Leaving out all cells under any receptor fails too: in cells of 10 m, a terrace covers whole streets, and its inner houses would be dry.

The rule is one for each cell of a receptor: it takes the smallest square around it that has open ground. That needs only a rim of 50 m around each piece, so pieces are judged apart, and a house on a seam gets the greater of its answers.
200,000 houses on 4 million cells added 5.5 s of CPU to 11, in one run of a development build.
A terrain that has its own roofs, with no `buildings`, still reports a pond on such a roof if it is `arrival_depth_m` deep.
