# A bank let water out of a valley that enters the terrain

Superseded: the guess that this page mended has been replaced, with its tests, by [boundaries that the scenario states](../../stated-boundaries.md).

**Found by** models testing [the rules for edges](first-rules-for-edges-misfired.md). Both ended with code 0.

| how it showed | cause | fix |
| --- | --- | --- |
| With a bank within 16 cells of the edge, a pond was 0.15 m deep for 1.85, as in 0.4.0 | The bank tilted the fit outward. Within 5 cells it also passed for a valley's head | If the ground falls to a bank and is lower still behind it, it rises outward, and its valley is no outlet |
| With a levee 950 m in, and a flat, concave or narrowing floor, 300,000 m³ left upstream. 0.4.0 was right | An earlier fix took a long pool for a sill's if its floor was flat, and so the levee for a hillside | The pond goes on rising. If it spills to ground as low just behind the pool's end, that was a bank |

A pool's shape can't tell a bank from a hillside. Only what lies behind it can.

**What failed.** Asking the few cells before the bank for a sure slope missed beds with 2 cm of noise.

**Checks.** Rain fell on 120 squares of three real terrains, and on each with 25 more cells all round. The first rule left the cells that were over 0.3 m too deep at 10.

**The tests** are `a_bank_near_an_edge_does_not_open_it`, which was a known issue, `a_bank_near_an_outlet_does_not_shut_it`, and
`a_valley_that_enters_is_no_outlet_though_its_floor_is_flat_behind_a_bank`.

## Still open

- A bank under three cells from the edge. One low cell before it may as well be the ditch of a gully that drains outward, which has a ridge and lower ground behind it too.
- A flat valley's bank that is higher than its sides at the edge. The pond spills sideways before it shows what is behind. Walling every such valley was tried once, and
  [dammed those that begin at a hillside](first-rules-for-edges-misfired.md).

The tests are `known_issue_a_bank_under_three_cells_from_an_edge_opens_it` and `known_issue_a_bank_higher_than_a_flat_valleys_sides_opens_its_upper_end`.
