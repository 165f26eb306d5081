# Pure kernels lost the program's rounding and traps, and the library tripped them

Found by a model testing the APIs. After `ll_declare_pure`, 1/3 had other bits than in plain code, and the root of -1 gave a complete run. With `-ffpe-trap=invalid`, `ll_balance` of a dry basin killed every node.

**Cause.** The settings belonged to threads, and not to code. Workers had the defaults, whatever they ran, and the program's thread had the program's, also inside the library, which divided 0 by 0.

**Fix.** A kernel in another language carries the settings of its call, the x87 unit's too. Each call into the library runs with the defaults. Mending the one division would have left the overflow of large costs, and any other. A load of 0 now also counts as even.

**Test:** `test_rounding_and_traps_hold_in_pure_kernels_and_not_in_the_library`.

The first fix cleared the x87 flags at each switch, so `fetestexcept` missed an overflow, as a model testing it found. Now only a flag that would trap has them cleared.
