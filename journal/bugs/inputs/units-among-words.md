# A unit among words was refused, and two refusals gave a wrong reason

**Found by** a model testing the input formats. `rainfall rate (mm/h)` was no unit. 16-bit floats had "no variable with coordinates", and CDO's `day as` times were "neither time nor map".

**Cause.** The words were not listed, and a variable that could not be read was passed over.

**Fix.** More words are known. One such as `rate` or `amount` must agree with the unit, and an unknown one such as `hourly` is still refused. Both other refusals name their cause and a conversion.

**Test.** `test_a_unit_may_stand_among_other_words`, `test_the_refusal_of_16_bit_floats_names_them` and `test_the_refusal_of_cdos_absolute_times_names_them`.
