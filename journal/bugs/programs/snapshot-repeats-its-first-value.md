# A snapshot in a loop repeated its first value

**Found by** a model testing the Rust client. A time loop inside one `flow.snapshot` exported 1, 1, 1, 1, 1 for 1 to 5, alone and on nodes, so
`verify --recompute` passed it too.

**Cause.** A snapshot makes one copy for all exports of a tile, since a grid exports each of its layers apart. It kept the copies by tile.

**Fix.** It keeps them by tile and version. The test is `each_export_in_one_snapshot_has_the_value_at_its_call`, which also holds that a version is
copied once.
