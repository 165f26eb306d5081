# Small numbers of different types had one digest

*Superseded by [editions](../../editions.md).*

Found by a model testing the clients. A kernel changed an outer variable from `0` to `True`. No change was seen, and two nodes gave 118 for 198, with exit code 0.

**Cause.** A digest began with a small number for the type, and took the value in by exclusive or. So the two could cancel: `0` and `True`, `1` and `False`, `0.0` and `3`.

**Fix.** The digests of variables now begin with a mixed number. A run [that 0.6.0 began](../resuming/programs-mixed-two-releases.md) keeps the old ones between nodes, since its saves hold those.
So does the digest that the walk's hash takes in, so such a change across a resume is found only at the run's end.

**Still open.** Arguments have three such pairs. Their hashes make up the list's hash, which is in every save and report. A change of size walks the list before it has restored anything, so it could not tell which kind of hash to use.
To change them for all runs would refuse the sound saves of every script with a `bool` or a `2.0` in a call, and fail `verify` on its results.

**Tests:** "a flag that was 0" in `test_what_a_task_leaves_for_later_is_named`, and `test_a_variable_that_becomes_a_small_number_of_another_type_is_refused`.
