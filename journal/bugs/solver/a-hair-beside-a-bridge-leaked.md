# A hair between a road and its bridge opened a whole cell

Found by a model testing whole flood studies through the command. Two gaps of 2 cm passed 58 of 150 m³/s.

## Cause

A line has the faces between the centres that it parts, so a gap abreast of a centre leaves a whole face open. Weirs were joined to weirs, and bridges only to weirs that lay across them.

## Fix

lines/spans.rs moves a bridge's end onto that of a weir or an earlier bridge within a quarter of a cell, and refuses a gap of up to a cell. An end beside a weir goes on to it.
The weirs stay where they are. A kept state knows a bridge by a hash of its faces, so the old ones remain as `Bridge::place`. Otherwise such a state of 0.6.0 would be refused for a bridge that had moved.
I first missed a second hash. A trial with states of 0.6.0 then showed a breached sub-grid flood refused for "changed ground". `a_bridge_without_shares_has_the_hash_that_earlier_releases_kept` guards it.
I had also stopped tying a road's end to a sub-grid bank, which changed the first hash. That is undone.

## Tests

`test_no_water_passes_a_hair_beside_a_bridge`, with one span and with two, and `test_a_slit_beside_a_bridge_is_refused`. They fail on 0.6.0.
