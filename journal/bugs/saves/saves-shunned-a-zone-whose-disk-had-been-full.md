# Saves shunned a zone long after its disk was full

A model testing copies found it. The one machine of a zone had a full disk for 20 s. For ten minutes all copies were then in the other zone, whose loss took all saved work.

**Cause.** An avoided machine's zone doesn't count, and nothing but time ended an avoidance, unless the run had too few machines.

**Fix.** It ends when the cluster finds that the disk has room again. Whatever the cause was, a machine whose zone the copies lack is also tried again after 10 s, and twice as late each time.

**Cost.** A try of a machine that is still in trouble holds saves up for about 5 s.

**Test.** `a_zone_whose_disk_was_full_gets_copies_again_as_soon_as_the_cluster_calls_it_well_or_else_at_a_retry`.
