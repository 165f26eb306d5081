# A layer's `unit` was accepted and ignored

**Found by** a model testing options, catalogues and coasts. With `unit = "cfs"` an inflow brought 84,755 m³ for 2,400. A levee in feet that should be topped held. `"bananas"` passed too.

**Cause.** `unit` was read only for a weir with `crest_m = "line"`. The same held for a `line` in a file, and for `receptors` with no `floor`.

**Fix.** One reader, `Attributes`, converts every attribute of the unit's kind, and hands the unit to a series that an attribute names. A unit that nothing has is refused. Over a terrain or in a layer with heights in feet, a height needs a unit unless its attribute's name ends in `_m`. See [the decision](../../attributes-and-markers.md).

**Cost.** A weir's `unit` for its line now also converts the attributes of its breach, unless their names end in `_m`.

**Test.** `test_a_layers_unit_converts_its_attributes` tries eleven keys of the ten tables, and `test_a_unit_that_changes_nothing_is_refused` the rest.
