# A feature with no geometry vanished

**Found by** a model testing options, catalogues and coasts. Inflows brought 600 m³ of 30,600, with no note.

**Cause.** Such a row was dropped before anything was counted.

**Fix.** An inflow, a level or a boundary with no geometry is refused. For the other tables and for `receptors` it is counted in a note.

**Cost.** None. Layers that only cover ground (`domain`, `buildings`, classes and an edit's `shape`) still pass over such a row with no note: the nodes get only their laid polygons.

**Test.** `test_a_feature_with_no_geometry_is_counted_unless_it_has_water`.
