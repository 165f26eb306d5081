# Slowed films

**This was built, and taken out.** It more than halved the steps at a cliff, and [gave false peaks on long chutes](#why-it-was-taken-out). Commit 25781144 has it, with its tests and `bench/flood_falls.py`. Only the cure of [the echo](#an-echo) stays.

## The problem

The large town took 175,000 steps, where its lake's true waves need 134,000 and its slowed ones far fewer. A film of 3 cm falls 28 m off the quarry's rim, and sets three quarters of the steps.
In a crop of 770,000 cells, 46 ever passed 5 m/s, and none of those was 15 cm deep. [Braking them](light-steps-and-slowed-waves.md#cliffs) had made the cliff's foot too slow.

My first plan was a rule for the brink, whose speed is false anyway. But the toe has 10.2 m/s beside the brink's 10.4, and that is true. So the rule had to be for any fast film.

## The options

| option | verdict |
| --- | --- |
| critical flow at a brink | the toe would set the step instead |
| a film keeps its momentum, but moves its water at the step's speed | worked out, not built: the water is then two or three times too deep, in the maps too |
| short steps for those patches alone | news would cross more than a cell in a step, and so pass the halo |
| **time runs slower in the film** | no steady flow changes at all |

A face takes a share of all its forces, as in slowed waves. A cell takes a share of what it gains, and the rest has to be kept somewhere. The *carry* was there already, for water that a depth has no bits for. It is saved, counted in the volume, and needs no halo.

Repaying all of it after a task would be unstable: a cell that is slowed to a third would get twice its error back, the other way. The cube of the share is repaid, which adds at most 15% to a sudden change of depth.

The kernel slows whatever the step needs. The clock decides how much that may be, by the speed that a cell reports:

| a cell reports at least | why |
| --- | --- |
| 4.8 m/s, or all of a lesser speed | ordinary floods keep their steps |
| its depth's share of 12 cm | rivers and dam breaks are not slowed |
| a third of its speed | it bounds the water in the carry |
| four times the share of its outflow that it gains or loses | a front keeps its true speed |

## What each part gains

That bench has drops of 5 to 40 m at any angle. These are 80 of them from seed 100, against steps that slow nothing. One has a front that is 21 mm off with no slowing and 16 with it, which is past the script's limit either way, and is left out of the depths.

| | steps | redone | worst depth, mm | worst speed, m/s |
| --- | --- | --- | --- | --- |
| no slowing | 513,000 | 10,700 | 3.8 | 0.09 |
| **as it was built** | 315,000 | 12,300 | 4.7 | 0.17 |
| cells are slowed, and faces not | 316,000 | 12,800 | 4.7 | 0.62 |
| fronts are slowed too | 315,000 | 9,900 | 8.1 | 0.77 |

The crop took 137,800 steps before, and then 102,400. No greatest depth moved by over 3.5 mm, and no speed by over 0.1 m/s.
That was a poor gain, and the crop's fault. A jet ran along its straight, closed edge as half of a whirl, 20 m deep, and asked for the lake's true waves. With a beach along those edges, a like crop takes 60,300.

## Why it was taken out

A model that had written none of it put a passing hydrograph down a plain spillway. The discharge at the foot peaked *above* the inflow's own peak. My bench had no drop of over 15 cells, no peak but a plateau, and no section.

My reading is that a slowed cell which later gets its carry back amplifies some periods a little, and that a chute multiplies this from cell to cell. I had bounded each cell's error, and not their sum.
The obvious cure is to slow only steadier water, by raising the factor of four above. These are the errors of the peak at the foot, in %, on a slope of 0.7:

| factor | no slowing | 4 | 100 | 300 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| 60 cells of 5 m, a rise of 60 s | 0.0 | 11.3 | 2.0 | 0.0 | 0.0 |
| 80 cells of 1 m, 30 s | 0.0 | 7.5 | 2.2 | 3.1 | 0.0 |
| 40 cells of 2 m, 10 s | 0.1 | 13.2 | 0.1 | 0.2 | 0.2 |
| steps of a small crop of the cliff | 13,430 | 8,160 | | 8,922 | 12,068 |

So the factor that is safe gives up three quarters of the gain, and a longer chute would need a greater one.

A rule by the ground may do better, and is untried: slow a cell only where its bed's slope is far from the one that friction needs for its speed. That holds at a brink and at a toe, and never along a chute. Water there changes its speed within a few cells, which bounds the sum.

The same test showed an older error. On a smooth road of 250 cells at 15%, a brief hydrograph peaks 25% higher than in short steps with no slowing, and depths are 81 mm greater. 0.6.1 has 26%. Half the step leaves 7%, and a quarter of it 0.3%. The rise steepens into a bore there. That is [a known issue](../docs/limits.md), and its cause was not traced.

## An echo

A trace of the plans showed another loss. Slowed water reports the waves of the depth from which it counts as deep, which is 0.6 of what the step allows. So a shorter step raised the signal, the clock took that for growth, and shortened the step again.
The whole quarry in cells of 5 m hunted so for an hour, in batches of 8 steps. A signal that is no more than that echo now never counts as a rise. That flood takes 17,892 steps for 19,880, and took 13,204 while films were slowed too.

## What stands in the way

- The film sets the large town's step again.
- A lake whose levels have once been 2.5 mm apart keeps its true waves to the end. The whole quarry in cells of 5 m got there after the rain, before the echo was mended. Whether it does in cells of 1 m takes the whole town to tell.
- With the film at its floor, the plan was for 10.3 m/s and not 8: a tenth is `alpha`, and the rest allows for a pit that spills.
- A floor of 3.6 m/s saved a small crop 13% more. It would reach the sheet flow of ordinary streets, and was not judged there.
