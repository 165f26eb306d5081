# Replacing results, and checking them

## The problem

Release 0.1.0 emptied the output folder first and read the command's input second. A mistyped scenario cost the last run's
maps, and so did `initial_depth = "out/depth.tif"`, which deleted its own input. The clearing had a reason that still holds: a
failed run must not leave maps that pass for its own. Separately, `verify` passed with every map deleted, as it compared only
stamps.

## Where earlier results wait

| option | against it |
| --- | --- |
| Leave them, and remove only `tiles.jsonl` | A modeler opens `max_depth.tif`, not `tiles.jsonl`. After a failure it is yesterday's, with nothing to show that |
| Build in a sibling folder and swap the two | The folder holds the user's own files, may be `.` or a mount point, and its parent may not be writable |
| Move them aside at the start | Inputs move too. Rasters are read lazily, also by restarted nodes and while the maps are written |
| Move them aside, except what the run may read | chosen |

For a flood or a task list the inputs are known exactly. A user's program may open any file by a fixed name, so its earlier
files stay in place while it runs, and move only if it fails. The next such run puts them back first. The price is that a
user's program that is killed outright leaves the old files in place, though with no report and no `tiles.jsonl`.

Two cases were not in the first plan:

- A crash in the middle of publishing could leave the new `depth.tif` with no `tiles.jsonl`. The same command would then
  start from the new depths and run the storm twice, with exit code 0. So an input that is about to be replaced is moved aside
  like the rest, and the next command undoes a publication that was cut short before it reads anything.
- GDAL shows a `.ovr` file's overviews for any later raster of that name. Such caches now travel with their raster. `.prj`,
  `.tfw` and `.xml` do not: `depth.prj` may belong to the user's `depth.shp`, and metadata is written by hand.

A Python syntax error shows only once nodes start, which counts as a failed run. It is the commonest slip, so the launcher
compiles the script first, and refuses it with the folder untouched.

## The checksum

No process sees a whole result file: each owner writes its own pieces.

| option | against it |
| --- | --- |
| Hash the file after assembly | It vouches for whatever is there by then, and reads everything again |
| Record each piece's XXH3, which the parts already have | An array exported by rows has a piece for each row of each tile, and the record would depend on the tiling |
| A CRC, put together from the pieces' | chosen |

The collector already reads each piece to check it against its owner's XXH3. It takes the CRC from those bytes while they are
in the cache, so parts from 0.1.0 get checksums too. A file's CRC is then the same on any node count, `verify` can split one
file over all cores, and `zlib.crc32` checks it without Ledgerline. Random damage passes once in 4 billion times, which is
enough for accidents and no defence against forgery.

On 2 GiB in 500 cached files, `verify` went from 37 ms to 151 ms, and from 14 ms of CPU to 225 ms (means of 10 runs; the
slowest were 61 and 212 ms). That was a development build against a release one, on 32 cores with a load of 140. The files
are read while the list is walked, so a long walk hides them.

Inputs are hashed with BLAKE3, as the cluster already did. One file's subtrees are hashed on all cores, since every run now
pays for this before it starts. That gain was not measured by itself.

The new fields of the report are `provenance` and `checksums`. `release` and `inputs` at the top level were the first idea, but
a program's own fields share that level, and a hydrologist may well report a `release`.
