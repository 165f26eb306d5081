# Lost and buried outfalls went unremarked

Found by models testing the sewers and damaged files. A file that was cut in its coordinates lost 572 m³ from the terrain. A `FREE` outfall 3.2 m under its cell filled the network to the street. Manholes 100 m too deep passed.

**Cause.** Only junctions with no place were named, and only those above the ground were checked.

**Fix.** Notes name every kind of node whose water leaves the model, the outfalls that are wholly under the ground, and the manholes whose tops are 2 m from it. Refusing a network most of whose manholes are 10 m under it was tried. It turned away working models, since an open junction's own depth plays no part. A buried outfall is not refused: coarse cells and surveyed water bury many real ones, and the manual promises what they do. Its note says how to lead it out of the model.

**Cost.** None.

**Tests.** `nodes_that_lose_water_or_are_at_odds_with_their_ground_are_named`.
