# Horton's infiltration never reached its final rate

**Found by** a model testing the flood solver.

**How it showed.** A pond on 1 m cells soaked 112.8 mm in three days, where the curve gives 109. Shorter steps made it worse.

**The cause.** Each step's water is added to a 32-bit total. Once it was under half of the total's last bit, the total stopped growing, and the capacity
stopped falling. Green and Ampt's total had the same rounding.

**The fix.** Before the sum, the step's water is moved by up to half of that bit, by a number that is hashed from the step's time. The sum then rounds up as often
as it should, and the error only wanders, by some micrometres in a million steps. Every block has the same time, so the bits don't depend on the cut.

| option | why not |
| --- | --- |
| keeping the capacity that is left | It mends Horton alone, and changes the meaning of kept states |
| a carry, as depths have | 4 more bytes a cell, to send and to save |
| taking only what the total can count | The soil then seals early, by an error that still grows as steps shorten |

**The test** is `both_laws_hold_in_steps_whose_water_is_under_the_last_bit_of_the_total`, which was 0.33% off before. **The cost** is five instructions a vector, under a law.
