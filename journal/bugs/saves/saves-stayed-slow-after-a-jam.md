# Saves stayed slow after the network had recovered

Two models testing clusters found it. After all links were jammed for 8 s, no save came in 90 s, where 30 were due. After a slow spell of 12 s, saves took 42 to 134 s on idle links.

**Cause.** A copy slowed down for tiles, by a rule that remembered the jam and handed its limit on to later copies.

**Fix.** [The rule is gone](../../copies-no-longer-yield.md), and that page has the cost. The same jam is now followed by 31 saves in 90 s.

**Test.** `test_saves_are_quick_again_after_the_network_was_jammed`. With 0.7.0 it gave up after 130 s.
