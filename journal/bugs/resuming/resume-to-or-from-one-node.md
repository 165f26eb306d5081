# A run with first values could not change to or from one node

**Found by** two models, testing the Python and the C client. A stopped run with an `init` or a recipe was refused on one node after several, and the other way round, with
"the program makes another list".

**Cause.** Nodes compare what a recipe makes through the hash that saves keep. A lone node, with nobody to compare with, left it out.

**Fix.** Every node puts it in. A sequential run and `verify` still run no recipe for it. The walk also keeps the hash without first values, which older saves of one node have.

**Tests:** `test_first_values_keep_no_run_from_changing_to_or_from_one_node`, and `a_lone_nodes_save_without_first_values_is_accepted` in `core/tests/earlier_saves.rs`.
**Cost:** a lone node makes one more tile for each recipe.
