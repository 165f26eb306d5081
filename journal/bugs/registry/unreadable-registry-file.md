# An unreadable or damaged registry file kept a voter out

**Found by** a model testing the registry and stored files. One bad sector in `raft.log` kept a voter out for ever. A model testing the operator's tools got the same from a flipped bit on a full disk, and from a log on a full disk after a power cut.

**Cause.** `load` returned the read error, or the error of copying the file to `raft.damaged`. And `eprintln!` panics if its write fails, which ended the member's task with nobody told.

**Fix.** A read error is damage from that byte on, the copy is made only if it fits, lines are written without a panic, and a panic stops the member so that its agent reopens it.
A sole voter keeps the error instead, since nobody else has the rest. The tests are `a_voter_whose_file_gives_read_errors_copies_the_others` and
`a_voter_with_a_damaged_file_catches_up_on_a_full_disk`.
