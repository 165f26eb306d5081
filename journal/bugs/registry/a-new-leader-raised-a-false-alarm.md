# A new leader raised a false alarm

Found by a model using the page. After the leader's death, one refresh said "0 of 3 machines up, 34 files short of a copy". The machines had yet to dial the new leader.

The expected failure demanded a count of 0. That would have been a worse bug: the manual says that at 0 it is safe to lose a machine, and an admin who restarts
machines in turn waits for it. A new leader doesn't know what an awaited machine holds, or whether it lives. So the count stays, and the words changed.
The page counts the awaited machines and says "may be short", and `cluster status` says that an awaited machine may have the copy.

**Test:** `a_new_leader_says_that_an_awaited_machine_may_have_the_copies_that_it_lacks`.
