# A rate under `Hour ending` fell an hour late

**Found by** a model testing the clients and connectors. The first hour had 0 mm for 30, and no key could say otherwise.

**Cause.** A rate always held from its own time on.

**Fix.** Such a heading, or `totals = "ending"`, moves each rate to the start of its period before any check. So the rules for holes and cover are those of other rates. Turning rates into totals was rejected: a total may be spread over a gap that is vouched for, and a rate may not.

**Cost.** None.

**Test.** `test_a_rate_may_be_for_the_period_before_its_time`.
