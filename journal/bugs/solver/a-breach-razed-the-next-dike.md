# A breach razed the next dike

Found by a model testing whole flood studies through the command. A flood wall breached to 5 cm under its quay cut 4 m out of an embankment 16 m behind it, and flooded a town 1.76 m deep. A house at a dike's foot went too.

## Cause

A notch follows the ground away from its weir until that is down to the breach's floor. It may have to climb first, since a line can be on a bank's flank. It stopped at a
second bank only after a dip of 0.3 m, so on level ground it climbed anything within 60 m. A gentle second bank passed too, once it had risen above the first.

## Fix

`Survey::slope` climbs only the bank that the weir stands on. That must start within 5 m or a cell, go on rising by 1 in 20, and be no more than 0.3 m above the weir's crest.
Ground within 0.1 m of the floor counts as the foot. A floor that could be reached only through another bank gets the old refusal, with the height to give.

The crest alone is not enough, since the second dike may be the lower one. Never climbing would refuse every line that is a few metres off its bank.
A second bank that is within 5 m or a cell of a weir on high ground, and no higher than that weir, still counts as the weir's own.

A model testing this fix drew its line on a berm, and got half a notch. So level ground a third of the way up from the floor to the crest is the weir's own bank too, [within bounds](land-behind-a-wall-was-a-berm.md)
(`test_a_breach_that_is_drawn_on_a_berm_cuts_all_of_its_dike`). A state of 0.6.0 with water in a wrong notch can't be continued, and the refusal now says why.

## Tests

In python/tests/test_flood_dikes.py: `test_a_breach_leaves_the_next_dike_alone`, at three sizes of cell and two angles, and `test_a_breach_leaves_a_house_at_its_dikes_foot_alone`. All fail on 0.6.0.
