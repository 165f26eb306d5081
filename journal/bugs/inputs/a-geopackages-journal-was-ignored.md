# A GeoPackage was read without its journal

**Found by** a model testing the clients and connectors. Behind a link, a file with edits in its `-wal` gave 3,000 houses for 1. After a killed writer it gave 74 for 3,000.

**Cause.** Only a `-wal` beside the link was looked for.

**Fix.** The link is followed, and a `-journal` that begins with SQLite's mark is refused too. One that a finished change has left is zeroed or empty, and passes.

**Cost.** None.

**Test.** `test_a_geopackage_with_edits_in_a_journal_is_refused_also_behind_a_link`.
