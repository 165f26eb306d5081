# Sewers

The rules for stability here were [later replaced](sound-sewers.md).

## The problem

A city has 50,000 pipes, and a manhole every 9 to 50 m. Its sewer must give the same bits on any blocks, be spread over the machines, add at most 30% to the flood's time, and agree with SWMM to 5% and 10 cm.

The limit comes from the flood. The town of 4 million cells computes 490,000 of them in a step, which lasts 0.045 s and takes 10 ms of a core. So there are 48 ms for each cycle of 16 steps, or 1 µs for each pipe.

## Options

Only the last of each table was built. The others were ruled out by these counts.

| the network | verdict |
| --- | --- |
| chains under the cells, like [culverts](culverts.md) | 450 km of pipe are 450,000 nodes and links that take every step. That is as many as the flood's own updates, and they are scalar |
| one implicit solve for the whole network | It needs no added inertia. But every iteration is a trip to one machine, and a cycle has time for one trip in all |
| implicit pieces, joined by lagged values | The pieces become a part of the answer, and the lag is up to 80 s on coarse cells |
| **SWMM's nodes and links, with explicit steps of 0.5 s** | A step reaches one link, so rings of neighbours make any piece exact. Short pipes get more inertia, as culverts do |

| the streets | verdict |
| --- | --- |
| a source in the kernel's hooks | A source makes five patches take every step. 50,000 of them are 4 million updates a step, or eight times the flood |
| a lump of water between tasks | Test 8B spills 2 m³/s into a cell of 4 m², which would be a column of 2.5 m every 5 s |
| **a rate beside the rain** | It is one more addition, and a patch is judged by its true gain. Only a cell that gets more than it holds is a source |

The sewer sees its streets once a cycle. A level that was frozen meanwhile would overfill a small pit. Counting the cell as a closed tank would throttle a steady spill instead: 2 m³/s would need 2.5 m of head.
So the tank is also filled at the rate that the ground last brought. That is exact for a pit and for a steady flow. In between it acts like an inertia of T²/A, which is about 4 s²/m² for any size of cell: that of 40 m of a pipe of 1 m².

**At first a pipe between two ponds could lift water.** The balance held and the bits agreed, so no test saw it. A large pipe drew its manhole under the crown within a step. The rim's law then took that row's wide area, and let in enough to stand 0.5 m over the street.
I blamed the foreseen level, and bounding it did not help. The law is now solved in the row of the table that the step ends in, and a test has the two ponds.

A block's sewer task computes the manholes under its halo too, so that its steps need nothing from another machine that they didn't wait for already. That is 1.35 times the nodes in blocks of 256, and more with its rings.

## Agreeing with SWMM

SWMM's peaks of single steps are no reference. With steps of 1 s in place of 0.25 s, a third of its own surcharged levels moved by over 10 cm, and some by 2 m. So a peak here is the greatest median of a minute.

These are 12 random networks with no structures, under 1.5 times their design flow:

| what full pipes store | levels within 10 cm | flows within 5% | mean error of level |
| --- | --- | --- | --- |
| their own water, and a whole manhole above | 82% | 89% | +1.4 cm |
| the same with steps of 0.25 s in place of 1 s, against `SLOT` | no change | no change | |
| SWMM's width at 96% of their height, up to the node's highest crown | 78% | 92% | −7.7 cm |
| that, and a quarter of a manhole above, in steps of 1 s | 94%, but swings of 1.4 m | 97% | −0.5 cm |
| **that, and a sixth of a manhole, in steps of 0.5 s** | 97% | 97% | +0.4 cm |
| that, and a twentieth, in steps of 0.25 s | 97% | 96% | +0.7 cm |
| SWMM's `SLOT` against its `EXTRAN` | 78% | 90% | −3.9 cm |

**My first guess was that the steps or the momentum equation made the difference.** Neither did. SWMM lets a drowned side pipe go on storing water, and gives a surcharged manhole no area. The first row is nearer to physics.
But modelers have calibrated their networks in SWMM, so the file's own method is followed. With `SLOT`, 89 to 97% of levels and 78 to 97% of flows agreed before the fixes below, probably because SWMM's slot also carries flow.

[The crate's page](../crates/sewer/README.md#against-swmm) has the figures on seeds that nothing was tuned on. **Not every peak is within the goal.** About one in forty is not, mostly where a pipe is just at its capacity, or carries a few litres. SWMM's two methods differ several times as often.

## What real files showed

22 networks of the EPA's regression tests and of pystorms were routed with the inflows that SWMM had found for them. They showed six faults that 12 random networks had not.

| fault | before | after |
| --- | --- | --- |
| A level just under its crown had a hundred times the area of one over it. A weir then surged into it unslowed. The area is now the least that the step may meet, and the level ahead goes by volume | swings of 2.4 m | the worst error of those networks is 0.36 m |
| A storage unit's drowned pipes stored nothing over their crowns | 6.3 m, and 52 of 135 levels within 10 cm | 0.2 m, and 119 |
| A pump that goes by volume counted its node's pipes too | half the flow | within 5% |
| The depth at a free fall follows the flow, and its swelling fed a swing. SWMM swings there too | 1.6 m | 4 mm |
| A node's area was shared by its links' pull, so a large weir left a small pipe almost none, and slowed it. The shares are now equal | 0.03 of 0.20 m³/s after 3 minutes, and 17 of `delta`'s 26 levels | 22 of 26 |
| Explicit advection chattered in a pipe of 0.57 m. It now fades where water crosses half a pipe in a step | a peak of 0.32 m³/s for 0.125 | no chatter |

For the free fall, I first blamed the added inertia, which varies with the area. Letting that area grow only slowly changed nothing. Turning off one term after another found it.

Of all their peaks, 762 of 802 levels (95%) are within 10 cm, and 741 of 823 flows (90%) within 5%. The fixes above were made on these same networks, so others may agree less well.

`beta` fills slowly behind a shut flap, so its levels depend on the manholes' sixth. It has 192 of 209 levels and 162 of 211 flows within those limits. `delta` is up to 0.78 m off, at a node where SWMM itself swings.

## Test 8B of the Environment Agency

ItziModel/itzi-core has its network, and XPSTORM's flow out of the manhole. Its terrain is stored outside that repository, and could not be had. So the manhole stood at its rim's height on two made-up streets.

| | peak, m³/s | at, min | spilt, m³ | Nash and Sutcliffe |
| --- | --- | --- | --- | --- |
| the reference | 2.00 | 121.5 | 4,990 | |
| a slope of 2% | 2.06 | 120.5 | 5,450 | 0.97 |
| a hollow in one of 1% | 2.03 | 120.5 | 5,340 | 0.98 |

That checks the pipe and the rim, and not the flood in Glasgow's streets. It was run before the fix for the two ponds.

## What it costs

**The goal of 1.3 times for 50,000 pipes has not been measured.** `bench/city_sewer.py` lays the pipes under the town.

| | without | with |
| --- | --- | --- |
| the smallest town, with 3,125 pipes, on 4 cores | 40.5 s | 44.7 s, with 9% of the CPU in the sewer |
| 16 times that, with 50,176 pipes | 192 s, on an overloaded host | it starts 1.4 s later, and was stopped by the machine's limit of time |

These are single runs. The first is from before the flood's steps were lengthened by slowed waves. A cycle now lasts about 1.8 s and holds four of the sewer's steps, so its share is probably larger.
One node and three gave the same bytes. What more machines gain has not been timed, nor has a flood with no sewer, which pays one branch in the passes that have hooks.

## What stands in the way

- **Coarse floods.** The sewer takes two steps a second whatever the flood does. Under cells of 30 m a cycle lasts 80 s, and the sewer then needs 20 tasks and trips for it. A large network would cost far more than such a flood. Quiet pipes could take longer steps, as patches do.
- **The lag of a cycle.** With a large pipe between two ponds, depths differ by up to 5 cm from a run with short steps, and the pipe's flow by up to 28% of its peak at moments.
- **Traffic.** A task reads its neighbours' whole states, which are 88 bytes for each node and pipe. A tile of only the nodes near each side would send less.
- **Real files.** Of those that were refused, most have control rules, street inlets or irregular sections.
