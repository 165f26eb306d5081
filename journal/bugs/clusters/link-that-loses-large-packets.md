# A link that lost large packets hung a run

**Who found it.** A model testing partial partitions.

**How it showed.** One link between two workers lost all packets of over 1,400 bytes, as with a wrong MTU. The run showed `running` for ever, with no progress.

**Cause.** Only failed dials made a peer unreachable. Here each dial worked, and the connection timed out 20 s later.

**Fix.** Two such time-outs make the peer unreachable too, so its node is moved, or the run stalls. A tile from that peer clears the count, and so does a minute without a time-out.
Other breaks don't count: two resets during a long kernel would look the same, on a sound link.

**Test.** `a_peer_is_unreachable_while_connections_to_it_open_and_then_time_out`.
