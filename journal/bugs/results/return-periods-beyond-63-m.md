# Return periods were too deep beyond 63 m

**Found by** a model testing options, catalogues and coasts. With 600 rare events a reservoir had 83.97 m for 67.33. At 3.8 m the bound of 3% plus 8 mm was passed by 1.4 mm.

**Cause.** The 256 entries of a list were 256 fixed classes, so all depths over 63 m shared one. A class was 3.125% wide.

**Fix.** There are 400 classes of just under the bound, up to 30 km. A list keeps the 256 deepest that occur, and its last entry also takes the rates of all lesser ones. So no depth is too small, nothing depends on the order, and the bound holds under 480 m. Classes from a float's bits would be quicker to find, but 256 of those reach only 46 m.

**Cost.** One binary search more for each wet cell of each member.

**Test.** `lists_give_the_depths_of_all_members_sorted_in_any_order_and_stay_short`, with depths up to 4,000 m.
