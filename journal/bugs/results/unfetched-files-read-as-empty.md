# Files that were not fetched read as empty

Found by a model testing the Python client.

After `fetch(folder, only=...)`, `.state` was `None`, so each cycle of a forecast started dry. Three hours of 20 mm left 20 mm.

**Cause.** The reader ignored the report's `not_fetched`, and took an absent file for one that the run never had.

**Fix.** A result knows all the run's names, and using one that was not fetched raises. A list of maps, tables or members has the fetched ones, as the caller asked, but raises rather than be empty. A pickle of such a result knows what it lacks.

Fetching the file then was the other option. But `ll.flood.load` has no cluster, and the two would have differed.

**Cost.** None.

**Test.** `test_what_was_not_fetched_never_reads_as_empty`.
