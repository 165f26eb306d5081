# A terrain too large for the machine hung or aborted

**Found by** a model testing the input formats. Under a cap of 2 GiB, rain on a full VRT of 160,000 by 160,000 cells aborted after 7 s. With only two tiles in it, the command was still reading after 20 s.

**Cause.** Nothing compared a flood with the machine. And the search for one valid cell went through the empty extent, from its middle.

**Fix.** `run` first samples 256 cells. It refuses even rain if the land needs more than there is, at 20 bytes a cell, which is about a third of the usual figure. The search looks only inside tiles.

**What is left.** A river may wet only a little of such a terrain, so it is not refused, and all its cells are still checked first. A flood between the two figures can still run out of memory.

**Test.** `test_rain_on_a_terrain_that_can_not_fit_in_memory_is_refused_before_it_is_read`.
