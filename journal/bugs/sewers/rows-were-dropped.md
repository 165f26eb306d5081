# Rows of a sewer's file were dropped

Found by a model testing the sewers. A flap in `[LOSSES]` was lost on a weir or an orifice, so a river filled a tank. A heading with words behind it was taken for a part of the title, with all its rows. An outfall's gate took a flap's head from its weir, 6.4% of the flow.

**Cause.** Only conduits looked at their losses. A title ended only at a bare heading. A flap was inferred from the range of flows.

**Fix.** A link has a flap of its own, from either row. A title ends at any line that starts with a known heading. Also refused are words after a row's last column, two places for a node, losses or barrels on a structure, and an unknown method of routing.

Refusing a pump's cross-section was tried, and turned away 8 of 482 public files whose flow is in no doubt. It is noted. A storage unit of depth 0, a function with a negative term and a coefficient of 0 are now read, as in SWMM. Text before the first heading is still refused, since it may be a section that has lost its heading.

**Cost.** None of the public files that were read is now refused by the reader.

**Tests.** `a_flap_is_a_links_own_wherever_it_is_given_and_an_outfalls_gate_takes_no_head`, `what_swmm_allows_is_read_and_what_is_odd_is_noted` and `what_is_broken_or_not_implemented_is_refused_with_its_line`.
