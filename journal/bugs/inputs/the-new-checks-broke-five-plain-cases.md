# The new checks of inputs broke five plain cases

**Found by** a model that read the fixes and tried to break them, before the release. 0.7.0 had none of these.

| how it showed | cause | fix |
| --- | --- | --- |
| A wall on the east outline of the `domain` was left out, and the sea let in 18,157 m³ | Only the cells that hold a line were looked at, and a weir lies between cells | A weir, a section or a bridge is kept if a cell beside those is in the domain |
| With `unit = "ft"` for a weir's line, a breach's `width_m` of 30 became 9.1 m | The unit converted every length | An attribute whose name ends in `_m` or `m3_s` keeps that unit. If the `unit` then converts nothing, it is refused |
| Wind called "wind speed, east component" was refused | `east` was no known word, and the first meaning won | A label is refused only if it lacks the part's own words |
| A rating with "# Outfall pipe, 600 mm" was refused | Any length in a remark contradicted the heading | A unit with an amount of its own doesn't count, unless that is a power of ten |
| `ledgerline report` refused a member's folder | That has no `report.json` | The ensemble's is used |

**Tests.** `test_a_wall_on_the_domains_outline_is_not_left_out`, `test_an_attribute_that_is_named_in_metres_stays_in_metres`, `test_plain_words_in_a_label_or_a_remark_are_no_contradiction` and `test_a_report_is_made_only_from_the_files_that_the_run_wrote`.
