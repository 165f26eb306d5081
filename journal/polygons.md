# Polygons, and lines from GeoPackages and shapefiles

**The problem.** A model that tried a catchment study as a modeler would had to turn its outline, its buildings and its land cover into rasters with GDAL first. At 4 billion
cells each of those is a file of gigabytes, for a few megabytes of polygons.

## A polygon layer is a raster that is drawn when it is read

`domain`, `buildings` and a table by class each wrap a `Raster`, whose windows are drawn on demand. So the solver, the edges, members and kept states needed no change. A
continued run compares hashes of cells, and notices a moved wall just as it notices an edited GeoTIFF. Only the files' names are new inputs.

| option | why not, or why |
| --- | --- |
| Draw the whole grid once, into a file | It is what users did. It needs a disk and a step before the run, and another copy for each member |
| Test each centre against the polygons near it | A catchment of a million points would be walked for every cell |
| **Find each window's polygons in a packed R-tree, and fill between the crossings of each row** | A window costs what lies in its rows. A large polygon has a tree of its own, of runs of 32 sides |

A crossing is worked out from a side's two ends and the row, in the whole grid's coordinates, with the ends in one order. So a cell is the same in any window, and two polygons
that share a side leave no cell out. Rings are filled by the even-odd rule, since files break the rules on which way a hole turns. The cells are those of `gdal_rasterize`.

## Libraries

| format | choice | others |
| --- | --- | --- |
| GeoJSON | `serde_json`, as a stream into one flat list of points | The old reader made a tree of the whole file, and had a limit of 32 MiB. The `geojson` crate makes a list for each point |
| GeoPackage | `rusqlite` with its own SQLite, on a copy in memory, and `wkb` | `geozero` opens it by path, through an async driver. The copy comes through our own reader of inputs, and leaves no `-wal` file |
| shapefile | `shapefile` and `dbase` | |

None needs a system package. Three traps were found by reading the libraries, and one by a sweep:

- `dbase`'s iterator skips deleted rows, so every later shape would get its neighbour's class. Rows are read by number.
- It takes GDAL's default mark of encoding, 0x57, for UTF-8, though it means Latin-1. "forêt" would silently have got the `default`. Classes that get it are now also in a note.
- `shapefile`'s iterator stops after a shape that an edit has moved to the file's end. Shapes are read by the index.
- A `.prj` has no EPSG code, so its parameters are read. In a sweep of about 145 systems with every method of projection, each on a terrain in the same system and on one in UTM,
  the three of Michigan were 20 to 30 m off, with no error: `proj4wkt` drops the scale of a cone with two parallels. That is mended. After it, 219 cases were right to the cell and none was wrong.
  59 were refused with an `ogr2ogr` command, mostly for old datums whose shift is in doubt.

## What it costs

A million L-shaped footprints of 7 points, on 65,536 by 65,536 cells of 1 m. Each figure is from one run on one core of a busy machine, in the tests' build. Wall time was within
0.4 s of CPU time.

| file | size | to open | most memory | kept |
| --- | --- | --- | --- | --- |
| GeoJSON | 281 MB | 3.9 s | 280 MB | 193 MB |
| GeoPackage | 187 MB | 1.0 s | 330 MB | 194 MB |
| shapefile | 266 MB | 1.1 s | 413 MB | 194 MB |
| the same in degrees | 266 MB | 3.8 s | 413 MB | 195 MB |
| one catchment of a million points | 25 MB | 0.3 s | 46 MB | 32 MB |

Drawing all 4.3 billion cells in windows of 128 took 7.0 s for the footprints (1.6 ns a cell), and 20 s for the catchment, whose sides far to the west and east count in every
window of a row. The catchment's cells were its area to 1 in 8 million.

A whole run with that catchment as its `domain` and those footprints as its `buildings`, on a generated valley of that size, with one inflow for 120 s, took 133 s on four
nodes of one busy machine. Its largest process had 1.3 GB.

Every node pays for opening, and holds all polygons that reach the terrain, once for all members. Reading only a node's own part would need the index of a GeoPackage, which
the other formats lack. It would pay from about ten million footprints on.

## What trying to break it found

- That large run was first refused. The catchment's outline has notches one or two cells wide, which the rule against seams between surveys took for one. That rule now counts
  only the terrain's own nodata.
- 15,000 files with a few bytes changed gave one panic and no hang: `rusqlite` panics on a column's name that is not UTF-8. The names now come from a query. The target
  `polygons` in `fuzz/` found nothing, but got through only 33,000 inputs on that machine.
