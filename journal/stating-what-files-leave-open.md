# Stating what files leave open

Each of these readers passed over something without a word. Each now reads it, or asks with a line to paste.

## Skipped shapes

Keys that take polygons dropped lines and points. Footprints from CAD are often closed lines, and a hall of 400 m² was left out among polygons. All three formats dropped points while they parsed.

Now the parsers keep every feature, and one place judges them. A closed line is a polygon. Anything else on the terrain is refused unless `skip` names its kind. Refusing all lines was simpler,
but refuses ordinary drawings. Advice by `ogr2ogr -where` was considered, but its test of a geometry's type differs by driver. A closed line within another shape is refused, since as a courtyard it is a hole, and as a tower it is none.

A model that tested this found two faults. A fence or a drawing's frame around polygons became one building, 5,776 m² for a house of 100, so that is refused too. And a GeoPackage with only a layer of lines was refused for having no polygons.

## Rain with no dry rows

A gauge that lists only its wet periods had a hole, and the refusal said to give `max_gap_s`. The last rate then held through the hole, and 24 mm became 72. Totals kept their amount, but were spread over the
dry hours, and frames with no bounds did the same as tables. Short showers made the record irregular, so that nothing was refused at all.

| option | outcome |
| --- | --- |
| `max_gap_s` makes a gap dry | silently changes scenarios that meant it to hold |
| a key with `"dry"` or `"hold"` | still guesses how long the last wet row lasts |
| **`period_s`, the longest time that a row is for** | says both, with no guess. The refusal prints the number for each |

`max_gap_s` no longer lets a rate of rain hold. A dated record with no dry row at all, whose times are all on one step, is asked about a long gap even if it is irregular. Up to three missing rows still pass, as a logger's do.
A test pastes each printed line, and checks the water.

That still let 22 mm become 147 in elapsed times, and 27 become 51 where each gap was short. Now elapsed times are asked too, if the gap has the shortest step on both sides. A designed storm has its short steps in the middle, so it passes.
Short gaps are asked about once they lack over three rows in all, and over one for each ten that are there.

## Designed flows

A plateau that was given by its ends was taken for a hole, and a peak of 999 for a marker. In elapsed times, a flow that never lists three steady steps may now have a plateau. Up to eight rows at uneven times may have 999.
For all other cases, `missing` lists a file's markers, and the refusal offers it.

## Calendars

`julian` was read as Gregorian, because satellites' files give that name to ordinary dates. A truly Julian file was 13 days off. Believing the label would misdate the satellites' files instead, and unseen in a record of a month.
So it is ordinary only if the times count from the epoch of Unix or GPS in UTC, which are Gregorian by definition. Any other file is asked. `utc` and `tai` needed only the 27 leap seconds.

## Datums

Two stricter rules were proposed.

**Refuse a vertical datum that only one side names.** Most terrains name none, and many gauges' headings do, as in `mAOD`. The answer would be `offset_m = 0` nearly every time, which teaches people to paste it unread.
The doubt is real where the levels are on a datum that surveys have left, NGVD29 or NN. Those are refused. For the others, a note records what was assumed.

**Refuse a horizontal uncertainty over half a cell.** Every real shift between datums is already held to that. What remains is WGS 84 against ETRS89, NAD83 and the like, which [the registry rates at up to 4 m](placing-lines.md#datums).
That would refuse every standard GeoJSON on cells under 8 m. Nor is there a remedy: a line that a GIS exported from the terrain's system comes back exactly, one from a satellite's fix does not, and no file says which it is.
GDAL makes the same assumption, so the advised command would give the same points. It stays a stated limit.
