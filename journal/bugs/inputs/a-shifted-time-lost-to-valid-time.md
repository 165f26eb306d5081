# A shifted `time` lost to a stale `valid_time`

**Found by** a model testing the clients and connectors. The shift was ignored: 0 mm for 40.

**Cause.** The variables that may tell the time were ranked, and never compared.

**Fix.** Two along the same dimension that both claim to be the time must agree. A lead time may explain their difference, since one can be the time of issue.

**Cost.** None.

**Test.** `test_two_variables_of_time_must_agree`.
