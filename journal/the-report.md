# One page for a client

It has to open with no network, show a depth at a click, and stay usable with 100 million cells or 1,000 members. The cluster's page is to show the same.

## Where the maps are decoded

| option | for | against |
| --- | --- | --- |
| the browser reads the GeoTIFFs, and the page holds their first bytes | the cluster's page could read them in place | an overview is a mean, which hides a river and misstates a click. A wet cell takes 3.5 bytes |
| **the command shrinks each map to whole centimetres on at most 5 million pixels** | each pixel has its cells' greatest value, and a usual model keeps every cell | the cluster's page has to copy the maps first |

So `ledgerline web` copies the files that the report needs into a passing folder, and calls the same function. An agent's own site has no reports, since any modeler could fill its disk with those copies.

Each map and table is compressed by itself, and unpacked only when it is shown. The page has 20 MiB for maps and as much for tables, which are filled in a stated order. Lists show 200 rows and a search box.

These are single runs of a development build, on a loaded machine:

| results | making the page | its size | until Chromium has drawn it |
| --- | --- | --- | --- |
| the tutorial's three options | | 0.2 MB | 0.4 s |
| 100 million wet cells, whose map has 255 MB | 1.6 s, 5.5 s of CPU, 490 MB | 3.6 MB | 1.0 s |
| 1,000 members, with 10 gauges of 151 readings | 1.5 s | 2.7 MB | 1.1 s |

## The ground

The results have no terrain unless `maps` names it, and the scenario may be far away. But `max_depth.png` has the shaded ground, so the report cuts that out and paints over its water.
Ground that the deepest member flooded is therefore flat in the picture.

## Places

No result said where the gauges and structures are. Reading the scenario again would need its files, and would show what was asked for. `places.geojson` has what was solved, and a GIS opens it too.

## Names

No user's text is in the markup. All of it is inside the compressed parcels, and the script makes text nodes of it. The page's own policy forbids every request.
Under `ledgerline web` it is also sandboxed, since that site's address is a secret.
