# Inputs that were still misread

**Problem.** The rules for series and rasters were written against known cases. To find what they let through, we read each reader asking
"what does this drop?", and ran 91 new series and about 30 terrains and structures through 0.3.0.

Changing a clean file mechanically (separators, case, line ends, title rows: 137 variants of four files) found nothing: each gave the clean result or a
refusal. Rivers entering rotated, ragged or doubled mouths, diagonal weirs and reversed culverts were all right too. Every fault below came from reading the code.

| kind | example | 0.3.0 gave | now |
| --- | --- | --- | --- |
| a sign is dropped when text is cut into words | `mm/2.5min`, `mm/0.5h` | a tenth of the rain | read |
| | `Level (in) observed`, `Stage (')` | metres | read |
| | `Rain (%)`, `Flow (%)` | mm/h, m³/s | refused |
| a part of a unit passes for the whole | `mm/h*32`, `cfs-days`, `l s-1 km-2`, `10⁴ m³/s` | that part | refused |
| a time of day passes for elapsed hours | `0030` or `06:00` under `Time (hrs)` | 30 h; 6 h late | refused |
| a part of a date is passed over | `PM` in a column of its own | 12 h early | read |
| a cell is taken from the wrong column | a blank in a table parted by spaces; `column = 5` under headings `2,5,10,25` | the stage as the flow; the 25-year flood | refused |
| a marker is near enough to the data | 99.99 inches; 9999 in a river of 1,500; a level of 0 between two of 31 m; -9999 in a terrain in mm | 2.5 m of rain; a false peak; a pit | refused |
| a short dated record is stretched | three hourly rows for a day's run | its last flow for 22 hours | refused |
| dates with no zone cross a change of the clocks | 01:00 twice, or never | an hour's shift | refused |
| a stage lacks its datum | 1 to 3 m, on ground at 900 m | a dry map | refused |
| a grid's numbers have two readings | `ncols` and `nrows` swapped; `1,020` beside `998.5`; `cellsize 10 20` | a scrambled terrain; a pit | refused |

**Choices.**

- A unit is in doubt if the next word is a time, an area or a times sign. Refusing any unknown word after a unit is simpler, but would refuse
  `Flow (m3/s) at Kingston` with its column named, which is right today.
- A change of the clocks is looked up in the zone database: the rows' step is off by exactly an hour, at a time that some zone skips or repeats.
  Refusing every repeated time would also refuse jumps that people write on purpose.
- The rule that a short record must cover the run first applied to rain too. That refused a half-hour storm in an hour's run, whose meaning is plain.
- A swapped header was first judged by the count of lines alone, which refused a grid that was wrapped unevenly. It now needs lines of `nrows` values.

**Left as it is,** since a right file can look the same: two stations whose rows alternate at different times under an unknown heading (so do high and
low tides), hours of the day as `6, 7, 8`, a 0 that another column flags as missing, and a stage that is within 30 m of the ground.

**Two that were first left, and have a rule after all.**

- An undeclared 255 in a raster of bytes gave 255 mm/h of rain or infiltration, or 255 m of water. A true 255 there is the type's very end, so it is more likely
  clipped than meant, and it is refused. A scaled raster is spared, since packing maps the greatest value to 255. So is a terrain, except beside a cliff, since height maps are stretched in the same way.
- Levels as depths. "Deeper than the ground is high" alone would refuse a dam break on a bed at 0, and a deep reservoir. But true depths on real ground go to 0 at a
  shore, where levels meet the ground's height. The rule asks for that in every wet cell, on ground of 10 m or more. Near the datum the two differ too little to tell.
