# A heading that had a unit was read in its key's unit

**Found by** a model testing the inputs of floods. `Flow (mega litres per day)` was read as m³/s, 86 times too much. Our list of factors caused that, and 0.4.0 reads it rightly.
`Level [']`, `Level (′)` and `Level'` were metres, and `Rain"` millimetres, in 0.4.0 too.

**Cause.** A heading whose words were all known, and whose unit could not be made out, was taken to have none. `mega` counted as a factor though it was part of the unit, and marks vanished as punctuation.
A cell such as `2"` lost its mark too.

**Fix.** Only a heading with no unit, factor or mark is in its key's unit. A mark alone in brackets is read, straight or curled. Any other asks for `unit`, since `H'` need not be in feet. A cell loses its
quotes only if it begins with one. The test is `a_heading_with_a_sign_of_a_unit_is_never_in_the_keys_unit`.
