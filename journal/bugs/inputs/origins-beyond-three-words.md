# An origin of times was dropped, and a clean comment refused

**Found by** a model testing the inputs of floods. Under `# Model time: hours since start of simulation, 2024-04-30 12:00`, or the heading `Hours from start (2024-04-30 12:00)`, a series ran 12 hours late.
0.4.0 has that. And no key got past `# time in hours since start of storm 1 of 3` or `… since 2024-05-01 00:00, flow in m3/s`, which [our earlier fixes](zones-origins-and-first-totals.md) caused.

**Cause.** Dates were sought in three ways. One took any two numbers up to a bracket, another looked only three words on and only in comments, and a third compared with `start`.

**Fix.** table/origins.rs has one search for a full date, by runs of digits and letters, so punctuation hides none. The heading or a plain comment states an origin, which is read, or is `start`, or is refused
with any key. Any other comment that may give one must give `start`, or needs `time_unit`. The tests are in crates/flood-io/tests/io/origins.rs.

The test then showed that the `00` of a clock passed for a factor beside `m3/s`. Dates and clocks are now left out of that search.

A later tester found that `# Start date: …` and `# Simulation start: …` still passed, as they lack the word `time`. So did a zone or an hour further on, as in `…12:00; Eastern time` and `…; run 12 UTC`. A date that is
labelled as a start now counts, and any clause after an origin that ends like a zone's name asks for `time_zone`. Those wordings are in the same tests.

**Not chosen.** Refusing every comment with a date would stop most agencies' files, for their dates of export and periods of record.

**Cost, and what stays.** A comment such as `# Start time: DATE` now needs `time_unit`. With that key, a loosely worded origin is still passed over, as is one in a wording or language that is not listed.
