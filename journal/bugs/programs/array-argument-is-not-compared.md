# Nodes did not compare the argument of `ll_declare_array`

**Found by** a model testing the C client. Nodes that gave different arguments completed, with an array that no sequential run gives.

**Cause.** `ll_declare` folds its argument into the list's hash, and `ll_declare_array` did not. Every node also makes a recipe's first tile and
compares it, which hides the gap unless that tile ignores the argument.

**Fix.** The argument's digest is compared as data. Folding it into the list's hash would do too, but `verify` would then reject the results that such
programs stored under 0.4.0. The test is `test_nodes_compare_the_argument_of_an_arrays_recipe`.

**Cost.** An argument that holds a pointer is refused, as it is everywhere else. A recipe may read the variable directly.
