# A piped argument reached only one node

Found by a model testing the clients. `run ./model <(zcat rain.gz)` gave 55 and 0, for 55 and 55. `/dev/stdin` was hashed in the command, and empty in the nodes.

**Cause.** An argument that was neither a file nor a folder was passed over.

**Fix.** Both are refused, with the remedy. Spooling would need other arguments for the nodes than were typed, and `verify` could not repeat them. A sequential run may still read a pipe, and any run may write to one.
My first version also refused `>(gzip)`, since it took the link's target, `pipe:[7]`, for the descriptor.

**Tests.** `an_argument_that_the_nodes_could_not_all_read_is_refused`.
