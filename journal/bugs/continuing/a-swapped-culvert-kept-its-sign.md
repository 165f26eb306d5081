# A culvert whose ends were swapped kept its old readings' sign

**Found by** a model testing continued floods, as a lead.

**How it showed.** A culvert's discharge is positive from its first point to its second. When a continued run swapped the two, its flow in `culverts.csv` seemed to turn round at the first run's end.
A long culvert with no name lost its past readings instead. In both, the barrel was emptied and began again from rest.

**The cause.** Kept columns were joined by name, or by ends within a few cells, with no regard to direction. Kept water was joined only by both mouths in order.

**The fix.** A culvert that runs against its kept self takes its readings with the other sign, and its water turned end for end. One that runs as before has the first claim on both.

**What stays.** A state of 0.2.0 does not tell a culvert's direction, so its readings are taken as they are.

**The test** is `test_a_culvert_whose_ends_a_continued_run_swaps_reads_the_other_way_throughout`.
