# A database counted without its journal

Found by a model testing users' programs. `submit` gave 2,000 for 4,000 through a link, and 3,957 for 2,000 after a killed writer. `run` missed a commit, and gave 358 for 200 or 400.

**Cause.** Only `submit` looked for companions, only beside a link, and not for `-journal`.

**Fix.** [All three commands have one list](../../one-list-of-inputs.md).

**Cost.** `run` hashes companions too, and fails if the program rewrites one that is not an `--output`.

**Test:** `test_a_database_is_shipped_with_the_log_beside_a_links_target`, `test_no_half_of_a_transaction_is_shipped` and `test_a_commit_to_an_input_fails_the_run`.
