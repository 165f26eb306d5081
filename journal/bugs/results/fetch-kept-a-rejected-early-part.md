# `fetch` kept an early part that it had rejected

Found by a model testing the command. One copy of an early part began with another part's bytes. `fetch` rejected it by its hash, and still
published another run's file with exit code 0.

**Cause.** The part was added to the results while it was read, and the hash is known only at the end.

**Fix.** An early part goes to a temporary file, and is read only once its hash is right. The first try only put off adding the part, but reading
also writes pieces into the staged files, so the fetch then failed although one copy was sound. A guard against a rejected part's overwriting a good
piece was added and taken out again: its test passed without it, since a piece's span has its checksum, and stray spans are refused already.

**Test.** crates/cli/tests/rejected_parts.rs.

**Cost.** A fetch writes early exports twice, and needs room for 16 parts more.
