# Slowed films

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

[`bench/flood_falls.py`](../bench/flood_falls.py) has drops of 5 to 40 m at any angle. These are 80 of them from seed 100, against steps that slow nothing. One has a front that is 21 mm off with no slowing and 16 with it, which is past the script's limit either way, and is left out of the depths.

| | steps | redone | worst depth, mm | worst speed, m/s |
| --- | --- | --- | --- | --- |
| no slowing | 513,000 | 10,700 | 3.8 | 0.09 |
| **as it is** | 315,000 | 12,300 | 4.7 | 0.17 |
| cells are slowed, and faces not | 316,000 | 12,800 | 4.7 | 0.62 |
| fronts are slowed too | 315,000 | 9,900 | 8.1 | 0.77 |

The crop took 137,800 steps before, and then 102,400. No greatest depth moved by over 3.5 mm, and no speed by over 0.1 m/s.
That was a poor gain, and the crop's fault. A jet ran along its straight, closed edge as half of a whirl, 20 m deep, and asked for the lake's true waves. With a beach along those edges, a like crop takes 60,300.

## An echo

A trace of the plans showed another loss. Slowed water reports the waves of the depth from which it counts as deep, which is 0.6 of what the step allows. So a shorter step raised the signal, the clock took that for growth, and shortened the step again.
The whole quarry in cells of 5 m hunted so for an hour, in batches of 8 steps. A signal that is no more than that echo now never counts as a rise. That flood takes 13,204 steps for 19,880.

## What stands in the way

- A lake whose levels have once been 2.5 mm apart keeps its true waves to the end. The whole quarry in cells of 5 m got there after the rain, before the echo was mended. Whether it does in cells of 1 m takes the whole town to tell.
- With the film at its floor, the plan is for 10.3 m/s and not 8: a tenth is `alpha`, and the rest allows for a pit that spills.
- A floor of 3.6 m/s saved a small crop 13% more. It would reach the sheet flow of ordinary streets, and was not judged there.
