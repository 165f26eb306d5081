# Tiles behind links were left out, or were the wrong ones

**Found by** a model testing the clients and connectors. A link to a share that was away left out half of a terrain. A linked VRT took the tiles beside the link: 101 m for GDAL's 102.

**Cause.** A dead link counted as a file with no known ending. A VRT's tiles were looked for beside the name that it was opened by.

**Fix.** A dead link is refused wherever a folder could count. A VRT's link is followed first, on the nodes by the run's own list of links.

**Cost.** A stray dead link in a folder of tiles must be deleted.

**Test.** `test_tiles_behind_links`.
