# The first file spoke for all

**Found by** a model testing the input formats.

**Tiles.** If the first tile had lost its .prj, the others' feet were metres: 120 m³ of rain for 11.15. Each tile was compared only with the first, and no system differs from none.
Now the first tile that says most speaks for all. Where that is not the very first, the headers are read twice. A VRT with no system is refused if a tile's is not the first one's.

**Rain.** Two radars' files with equal x and y were both laid at the first one's site, 50 km off. Only the coordinates were compared. A file whose mapping or axes have other attributes is now placed too, and must put the
terrain within a tenth of a cell. Comparing only the attributes would refuse one system in two spellings.

**Tests.** `test_a_first_tile_with_no_system_has_that_of_the_others` and `test_files_with_equal_coordinates_must_have_one_projection`. Both fail on 0.6.0.
