# The page showed other readings than the tables

`ps` showed 2.00 m for a dry gauge on a quay, beside a ditch in the same sub-grid cell. The tables took the gauge's own pixel and any notch into account, and the live glance
read the cell's depth. Both now call `Reading::of`.

A finished ensemble showed the gauges of the member that ran last, beside the name of the wettest. A member's tiles are gone when it ends, so the wettest so far now leaves a
list of its last sights, which is shown at the end.

That alone would not have been enough. Each node reports all that it has ever shown, and the newest report counts. Each member's glance was shown by the node of its first block,
so an old reading could come back over a newer one. All glances are now shown by one node, in order.

Each cycle of a forecast also repeated the notes of all before it. Of notes that differ only in their numbers, the first and the last are kept.
