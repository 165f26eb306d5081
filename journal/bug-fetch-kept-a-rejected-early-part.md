# `fetch` kept an early part that it had rejected

Found by a model testing the command. One copy of an early part began with another part's bytes. `fetch` rejected it by its hash, and still
published another run's file with exit code 0.

**Cause.** The part was added to the results while it was read, and the hash is known only at the end.

**Fix.** `Intake::read` returns the part, and it is added once the hash is right. Reading also writes pieces into the staged files, so a rejected
part could overwrite a good one's. The intake keeps the CRC last written in each place, and publishes nothing that disagrees.

**Test.** `nothing_of_a_part_that_was_read_and_rejected_is_published` in crates/results/tests/folder.rs.

**Cost.** Such a fetch fails and must be repeated.
