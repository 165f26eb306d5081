# A continued lake lost its wall

**Found by** a model testing floods. A reservoir reached a free edge. The next day's scenario had `continue_from` in place of `initial_level_m`, since the
manual says that the key adds no water then. The lake ran out over the edge, with no note.

**Cause.** A lake's wall came of the *new* scenario's first water, which no hash or kept state had. [The rule for outlets](../solver/free-outlet-latches-shut.md)
then made `initial_depth` matter in the same way.

**Fix.** The state keeps the first run's level, or its raster of depths, and a continued run inherits that whatever its own keys say. The edges round the
depths as the kept map does, so the bits are those of one run. The state's version is 3.

An older state doesn't say. If its ledger shows that it began dry, or no edge is free, nothing depends on it. Otherwise the key must be repeated, and the
refusal says so.

| option | outcome |
| --- | --- |
| Hash the keys with the boundaries | The lake still drains, with a note |
| Refuse a scenario that leaves them out | Every continuation of a wet start would need the first raster for ever |
| For an older state, take the pools from its last depths | A lake that is not at rest to 2 mm has no pool, and drains |

The tests are `a_lake_at_a_free_edge_stays_whatever_the_next_run_says_of_its_first_water` and
`a_wet_start_that_an_earlier_release_did_not_record_must_be_repeated_if_an_edge_is_free`.

**Cost.** One more map in the state of a run with `initial_depth`.
