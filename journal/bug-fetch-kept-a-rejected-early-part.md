# `fetch` kept an early part that it had rejected

Found by a model testing the command. One copy of an early part began with another part's bytes. `fetch` rejected it by its hash, and still
published another run's file with exit code 0.

**Cause.** The part was added to the results while it was read, and the hash is known only at the end.

**Fix.** An early part goes to a temporary file, and is read only once its hash is right. The first try only put off adding the part, but reading
also writes pieces into the staged files, so the fetch then failed although one copy was sound. A final part is still read as it arrives, and a
rejected one could overwrite another's piece. So the intake keeps the CRC last written in each place, and publishes nothing that disagrees.

**Test.** `nothing_of_a_part_that_was_read_and_rejected_is_published` in crates/results/tests/folder.rs, for the second half.

**Cost.** A fetch writes early exports twice, and needs room for 16 parts more.
