# Copies of saves yielded without end

[The large city with three faults](../../the-target.md) made no save for 310 s. Its status named the same wait through three tries: one node had yet to send its part to its backup. Other tenants were taking a ninth of that machine's time.

## Cause

A copy [gives way to tiles](../../losses-on-slow-links.md) while its round trips are long, but keeps 0.6 of its best rate. The next copy began with the last one's limit, and with no best rate.
So its best was that limit, and it could fall to 0.6 of that. If the queue stood through ten saves, a copy had under a hundredth of its first rate.
The rehearsals had too few saves to show it, and the unit tests followed one copy.

**This was found by reading, and fits the log.** The run did not record its copies' rates, and was not repeated.

## Fix

The next copy inherits the best rate with the limit. If a link then becomes much slower for good, copies on it no longer yield, which costs the run time and never a save.

## Test

`a_queue_that_stands_through_many_saves_starves_none_of_them`. Without the fix, its second copy has 0.36.

The rule has since been [taken out](../../copies-no-longer-yield.md), with this test.
