# A leader whose entries never arrived

Found by a model testing the core. The leader's link lost packets of over 1,400 bytes. Its heartbeats passed, so it led for ever and committed nothing.

A time limit on commits would also depose a leader whose voters sync slowly behind a large save. So a leader whose commits stand still now sends its voters 16 KiB that touch no disk.
If that twice fails to reach a majority, its member stops, says why, and comes back as a follower. With two voters it stays, since the other could not lead without it.

Test: `a_leader_whose_large_messages_are_lost_makes_way`.
