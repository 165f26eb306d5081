# Another index's environment was reused

Found by a model testing the clients. With `-i ${INDEX}` in the requirements, a run used the build from the variable's earlier value, with exit code 0.

**Cause.** An environment was known by the requirements' text alone.

**Fix.** It is also known by the values of the variables that the text names, and of those that choose pip's index. An edit to pip's own configuration file is still not seen, and nor is a new upload to one index. `--hash` covers both.

**Cost.** A new token in such a variable builds the environment again.

**Test:** `test_an_environment_from_another_source_is_not_reused`.
