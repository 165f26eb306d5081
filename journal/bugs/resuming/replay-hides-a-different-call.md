# A replay hid a node's different call

**Found by** a model testing the core. In a script with a race, one node passed another argument once, and a second node read the result. The first was
killed before the nodes next compared hashes, and replayed with the usual argument. The run completed with no error, and `verify` passed it.

**Cause.** A version is used before its writer's walk has been compared with anyone's, in a long list up to 3% of it later. Stamps don't cover arguments, and
the unreported hashes died with the node.

**Fix.** Each version travels with the running hash at its writer, and the reader compares its own. The task's own fingerprint would not do: one more local
task hides the difference. A handover needs none, since it has no bytes.

What the reader does then took the most thought.

| option | outcome |
| --- | --- |
| Fail at once | Sound. But it races with the usual comparison, which names both calls, so plain mistakes would get a worse message, and not always the same one |
| Drop the version, and wait | A walk that waits in a read never reaches its next comparison, and ends as a deadlock |
| **Use it, but take no cut, never finish, and fail if a link breaks** | chosen. While the writer lives, the usual comparison is sure to come |

The reader may die with the writer, on one machine. So it flips a bit in the hash of all that it sends, and its own readers do the same.

The test is `nothing_comes_of_a_version_from_another_walk_even_if_its_writer_and_first_reader_are_lost`. An early export of such a value can still be
fetched from the run, which fails.

**Cost.** 8 bytes a tile in every walk, 8 more in each message, and one more store for each output of a skipped task.
