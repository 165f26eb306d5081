# Some tests raced a run's end

**Found by** CI, and traced by a model testing the languages, which delayed every `fsync`.

**How it showed.** `test_kernels_see_module_variables_as_at_their_call_with_a_node_killed[changing.c]` signalled a node that had already gone.

**Cause.** Python's helper lets its victim run in turns of 5 ms until a save commits. The turns came at a fixed rate, so a slow disk used up the program's 0.3 s of work.
Two tests in `reshard.rs` had the same shape: their program has about two seconds of work, and they need a save before it ends.

**Fix.** The product was not at fault.

- The C and Fortran programs wait at a gate before their last sixth, until the node has been killed.
- The helper's pauses grow by a tenth each turn, up to half a second. That covers the shipped examples, which have no gate.
- The paced random program dawdles from a step that the test names.

With 600 ms added to every sync, the old C and Fortran tests both failed on a release build, and the new ones both passed.
On a barely optimized build, 300 ms did not fail the old ones, probably because its slower `status` spaces the turns out.

The turns stay, although a gate alone would be steady. With a gate alone the node would always die idle, and the tests are about a node that dies at work.
