# Dates beside a `gmtoffset` column were read as UTC

**Found by** a model testing the inputs of floods, as a lead.

**Cause.** Another heading with the word `offset` asks for `time_zone`, but only where that word stood alone, as in `utc_offset`.

**Fix.** Any word that ends in `offset` does, as do `gmtoff` and `utcoff`. The column is not read, since it may be in hours, minutes or seconds, with either sign. The test is
`a_column_of_offsets_is_not_passed_over`.
