# Opening results in place

**The problem.** To see a 45-byte gauge file, a modeler fetched 481 MB. At 4 billion cells the maps are 59 GB, and nobody wants
them on a laptop to look at one street. The page showed nothing of a finished flood.

A result's file exists nowhere on the cluster. Each node's part holds pieces of many files, in the order in which they were
written, and only `fetch` puts them together.

## Options

| option | cost | verdict |
| --- | --- | --- |
| `web` fetches a file once, with `fetch --only`, and serves its own copy | the first window of a 10 GB map waits for 10 GB, and needs that disk | not built |
| One machine assembles each file as the run ends | every run pays a third copy and its traffic, looked at or not | not built |
| A table of pieces in each part's end, or in the registry | a new format, which the results of earlier releases lack | not built |
| Each holder makes its part's table when asked, by hopping from entry to entry | one small read for each piece, once | chosen |

Every entry and every piece already has a checksum. So the holder may seek, and the reader checks just the pieces that it
needs. A piece that fails is asked of the next holder. The reader keeps the tables of eight runs, and asks the leader who holds the
parts at each request, so a removed run is gone at once and a moved copy is found.

## Measured

A flood of 75 million cells, with 622 MB of results in five parts, on six agents of one busy machine, in a development build.
Three tries each. All traffic was on loopback, where a whole `fetch` takes only 0.51 s, so these show overheads and not the gain.

| request | time |
| --- | --- |
| the list of files | 42 ms, and then 4 to 5 ms |
| 16 KiB of a map | 7 to 11 ms |
| a window of 512 x 512 through `gdal_translate` | 0.24 to 0.25 s |
| all 232 MB of `max_depth.tif` | 0.33 to 0.35 s |

Not measured: hundreds of parts, and separate machines. Each request dials its holders anew, and scans a file's pieces from its start.

## The page

- **Two open pages blamed `ledgerline web` for a lost majority.** All requests shared one client under a lock. Each held it for its 6 s of
  patience, so the second outlasted the browser's 8 s. Each request now has its own client.
- **Clicks and focus were lost.** A table was replaced whenever any cell differed, and a running time always does. The page now
  mends its nodes in place, and a run's row is known by its number.
- **A program may export HTML, and the page's address is a secret.** So only `.png` gets a real content type.
- The hydrographs are 60 lines of SVG. A charting library would have been the page's only outside file, and several times its size.
