# A healthy machine was emptied for packet loss

**Found by** the [check of the promises](../../promise-check.md), in a run of 600 nodes on one machine. No loss had been set.

**Cause,** most likely: a link counted as lossy by the segments that it resent. TCP also resends a segment whose acknowledgement is only late, and that is common on a quiet link to a busy peer.
120 nodes on two cores resent 1,903 segments on a loopback that dropped none. The receivers reported all 1,903 as duplicates, and one connection passed the threshold. The emptying itself was not seen again.

**Fix.** Segments that the peer reports as duplicates don't count, from Linux 4.19 on. With 12% of the packets dropped, 22 to 24 of about 50 connections passed the threshold, against 23 or 24 before.
The test is `segments_that_arrive_twice_are_no_loss`.

**Not explained.** A benchmark of the *river* on 12 machines was once cut off unfinished, and left no log. Two runs on 12 nodes of one machine completed, with no recovery. Separate machines were not tried.
