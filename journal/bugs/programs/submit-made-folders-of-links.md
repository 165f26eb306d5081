# `submit` made copies of links

Found by a model testing users' programs. A walk of `data` gave 21 for 11, and a linked script imported other modules than under `run`. Both had exit code 0.

**Cause.** A package had no links.

**Fix.** [It has a list of them](../../one-list-of-inputs.md).

**Cost.** A new field in protocol 12.

**Test:** `test_links_in_an_input_and_on_the_way_to_it_stay_links` and `test_a_script_that_is_a_link_imports_the_modules_beside_its_target`.
