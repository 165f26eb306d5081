# Continuing a flood

A hot start from `depth.tif` lost momentum and maxima, and was off by 0.44 m in a trial. The aim was the exact bits of one
longer run, with new rain and inflows allowed from the cut on.

## What stood in the way

Keeping every cell's values is not enough, because the time steps differed between a short run and a long one:

| cause | change |
| --- | --- |
| Steps were made equal all the way to the next stop, so the duration changed the very first Δt | Only the last two batches before a stop are evened |
| A snapshot or a restart point read a survey early, and the next plan used it. When the restart point moves depends on the duration | A plan always goes by the batch before last, however early it was read |
| Free edges were closed by the peak inflow and level within the duration | The peak is that of the whole series |
| The ledger was summed in the order in which blocks woke | The last survey goes by the blocks' places |
| The short run must end on time, with steps that the long run doesn't take | below |

## The last steps

| option | verdict |
| --- | --- |
| Promise the bits of a longer run that has a snapshot at the cut | Not built. It is the simplest, but a modeler who compares with the plain run finds a difference |
| Stop every run at round times | Not built. It covers only cuts at those times, and shortens everyone's steps |
| Keep only the last moment that both runs share, and store the forcing from there to the cut | Not built. It has to splice series and store rain rasters, and a spliced series has other roundings |
| Keep that moment, the fork, and also the end | Built. It doubles the state on disk |

A scenario whose forcing between fork and end has the same hash starts from the fork, and is the longer run. One that gives
only the forecast starts from the end, so no new water comes early. If its rain changes there, the longer run stops there
too, and the bits are again the same. Rasters count in the hash with up to a million cells each. So a small edit to a larger
one can go unseen, and then applies from the fork: at most 285 s early with 28 steps a batch.

## The format

Blocks' tiles would have been the quickest to write. But rain changes the default block, and a continued run may add rain.
So cells are kept as ordinary result maps, which are lossless, skip dry land and can be read by any window. That took no
new reader or writer.
