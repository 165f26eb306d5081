# Zeros that were flagged as missing passed again

**Found by** a model that tested [the fix for another sensor's flags](clean-files-were-refused.md). A river of 20 m³/s brought 21,644 m³ for about 32,900, with exit code 0.

**Cause.** That fix took any column with a number for another sensor's readings, so `QF` with 0 in good rows and `missing` in the others was passed over. And it took `off` for a pump's true zero, also under `sensor_status`.

**Fix.** A column of whole numbers whose heading names no measure may be codes, so its words count. `off` is a true zero only if the heading names no instrument.

**Cost.** A second sensor with whole readings and a bare name, such as `Lower`, refuses the first one's value beside its `missing`. Nothing in such a file tells the two apart.

**Test.** `flags_among_codes_and_those_of_a_sensor_that_is_off_disown_a_zero`, which failed before.
