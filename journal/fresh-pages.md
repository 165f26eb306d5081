# What fresh pages cost

The machines here are virtual, and their host takes free pages back within seconds. Touching a page again then costs 2.5 to 4.5 s a GB, with small pages or huge.
[An earlier entry](around-the-steps.md) saw that and concluded that only fewer bytes help. That was half right: it also matters who touches a page, and whether it is used again.

## A client that fetches

A fetch ran at 320 MB/s, and `dd` at 194, so the client's disk was blamed. On such a client, of 4 vCPUs:

| 1 GiB | seconds | of them in the system |
| --- | --- | --- |
| written through the page cache, with no sync | 4.77 | 4.75 |
| the same again at once, in the pages just freed | 0.38 | 0.38 |
| written past the cache, and synced | 0.57 | 0.15 |
| read past the cache | 0.31 | 0.07 |
| received on 16 streams and thrown away | 2.1 | 3.4 |

So the disk is fast, and the cost was the page cache growing. Now a fetch gives up a file's cached pages once they are on the disk, from its 64th MiB on, and `verify` does
so as it reads. The same few pages then go round. Direct writes would do that too, but pieces lie at any offset.

On another client, whose tunnel carried 353 MB/s, with 1.56 GB of maps:

| | MB/s while all streams ran | system seconds of `fetch` | `verify`, s |
| --- | --- | --- | --- |
| before | 260 to 315 | 9.5, 6.1, 5.4, 4.5 | 0.24, 0.31, 0.22 |
| after | 340 to 380 | 2.8, 2.9, 3.2, 3.1 | 0.70, 0.72, 0.65 |

That is the tunnel's limit. The price is that `verify`, or a GIS, reads a large map from the disk: 0.3 s a GB here, against 0.8 gained. On a slow disk it would be a loss, which I did not measure.

The whole fetches took 6 to 12 s on either side, which hid all that at first. A run that has ended listed each part's two holders in the order of a hash. So of 8 machines two
sent nothing and others two parts, at 37 MB/s. The client now asks the holder that has least to send.
