# A factor in words was dropped from a heading

**Found by** a model testing the input files of floods, as a lead. With `column` given, `Flow (Mio. m3/d)` was read as cubic metres a day, a million times too little. So were `mln` and `lakh`.

**Cause.** A scenario that names a column vouches for the heading's words, but for those that the reader knows as factors. It knew few.

**Fix.** The usual words for thousands and millions, in a dozen languages, count as a factor just before a unit. The file is then refused until `unit` has a factor. They count nowhere else, as `Mill Creek` and
`Flow at Mio` are names. The test is `a_factor_in_words_is_not_lost_when_the_column_is_named`.

A later tester found that a bracket hid the factor, as in `Flow in Mio. (m3/d)` and `Discharge in lakhs (cusecs)`. Words that are no names now count anywhere. The few that are also names count
across a bracket if they follow `in` or have a point, and as a heading's last word straight after its unit. The test is `a_factor_is_not_lost_across_a_bracket`.

**What stays.** It is a list, so a factor in another language still passes if the scenario names the column. I rejected refusing every unknown word in a unit's brackets, which would stop
`Flow (hourly m3/s)`. Without `column`, any unknown word is refused.

The same tester's lead, that maps in EPSG:8045 lay 144 km off, is not ours: GDAL puts the ASCII grid itself there, since its `.prj` can't say that the axes point south and west. In seven systems, six
of them on other meridians, the maps lay exactly where GDAL put the terrain.
