# A zone, an origin and half of a first total were dropped

**Found by** a model testing series. All three ended with code 0, and 0.4.0 has them.

| how it showed | cause | fix |
| --- | --- | --- |
| `09:00 AEST` was read as UTC | `%Z` did not work, so the zone had to be spelt in `time_format`, where nothing looked at it | A zone at the format's end is read. Any other that it spells asks for `time_zone` |
| `hours since 2024-04-30 12:00` counted from `start` | The refusal asked only for `time_unit`, and the rest of the heading was passed over | Times count from such a date, in a heading or a comment. One that can't be read is refused |
| Of totals that end at 5, 15, 30, 60 and 120 minutes, 16 mm of 21 fell | The first period was as long as the second, and so began before the run | Elapsed times tell of nothing before 0. Uneven dated totals that the run's start may cut are refused |

Another model found that the new origin dropped a zone in brackets or in a comment, and took `Logged every 15 minutes since DATE` for an origin. Such a zone now asks for
`time_zone`, as any other comment does. A bare year is no origin.

Guessing which comments are origins failed three times. A list of allowed wordings dropped true ones. Taking all but lengths of time let `One reading per hour since DATE` shift
a series by a day, and still dropped `Hours elapsed since DATE`. Now only the strict wording is taken. Any other comment with a unit of time or the word `time`, and `since`, `from` or `after`
before a full date that is not `start`, is refused. The cost is that harmless prose needs a `time_unit`, and that a scenario which has one already counts from `start` with no question.
A model that read this change found that it passed over compact dates, as in `# hours from 20240430`. Those of 1900 to 2099 now count, unless they follow a word such as `station`.
Brackets after an origin that hold more than UTC, GMT or a unit, such as `(Sydney time)`, ask for `time_zone`.

**The tests** are in python/tests/test_flood_inputs.py: `test_a_zone_that_a_time_format_spells_out_is_not_dropped`, `test_times_count_from_the_date_that_their_heading_gives` and
`test_all_of_the_first_of_uneven_totals_falls`.
