# Stricter readers refused files that 0.6.0 read rightly

**Found by** a model testing the fixes to the readers, before any release. It ran about 250 small files through 0.6.0 and the new build, and looked only at those that differed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A flag of 327 above a `valid_range` of 0 to 300 fell as rain: 333 mm for 6. One of -1 was refused | Packed numbers passed if they fitted the range either stored or unpacked | Where the two differ, a small value is rain, a negative one is missing, and a large one is refused | `test_a_flag_outside_a_valid_range_of_values_is_no_rain` |
| 99.9 mm/h in tenths was refused as a marker | Every rate was judged by what it makes in a day | Only one in whole millimetres is | `test_a_rate_in_a_fine_unit_may_be_999` |
| A forecast that went from hourly to 3-hourly did not cover its last period | The pace at an end was the median of many steps | Two equal outer steps are a pace too | `test_a_record_may_have_a_slower_pace_at_one_end` |
| `mm (accumulated)` and `mm of precipitation` were no units | A unit is now read whole | More words only say what is measured | `test_a_unit_may_say_what_it_measures` |
| A `.cpg` that says `System` hid the `.dbf`'s own mark | Any text there counted as an encoding | Such words name none | `test_a_cpg_may_have_other_words_for_western_text` |
| A tile's nodata of -99 or -32000 became ground in a VRT. The refusal advised declaring it in the tile, which had | Only nines from -999 down were never values | Every marker from -99 down stays one | `test_a_tiles_marker_far_below_zero_stays_one_in_a_vrt` |
| `+pm=Greenwich` was not Greenwich | Its capital | Case is ignored | `test_greenwich_may_have_its_capital` |

Each test failed before its fix.

**Left alone.** These are now refused, and are in doubt: rain with axes in metres whose variable names a system in degrees, several frames that share one lead time's bounds, and a unit with an unknown word, such as `mm we`.
A day's "ending" totals from 00:00 to 23:00 do lack the day's last hour, and need `max_gap_s`.

**Not repeated.** A VRT of 160,000² cells was once seen to end in a failed allocation under a cap on memory. One of that size over a sparse tile was still being read when we stopped it.
