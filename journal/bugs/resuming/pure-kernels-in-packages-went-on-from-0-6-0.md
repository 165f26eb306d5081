# Pure kernels in packages went on from the saves of 0.6.0

Partly superseded by [one number for the rules that computed a result](../../editions.md).

**Found by** a model reading [the earlier fix](a-scripts-saves-of-0-6-0-were-taken-up.md), which searched only a script's own files for pure kernels.

**Cause.** The line that holds a run to this release was missing if the kernels came from an installed package or from `PYTHONPATH`. So 0.6.0's wrong values could be mixed with right ones.

**Fix.** Every package that the script uses is searched too. It counts if it names Ledgerline and declares something pure, since other libraries have an option of that name.

**Cost.** Such a script's saves from earlier builds of 0.6.1 lack the line too, and are refused and kept.

**Test.** `test_so_is_a_script_whose_pure_kernels_are_in_a_package`.
