# A rating skipped the checks of a series

**Found by** a model testing the clients and connectors. With `100,5;1.250`, or under "Discharges in thousands", it passed 1,000 times too little.

**Cause.** Each column got its own decimal mark, with no hints, and remarks were not read.

**Fix.** Both columns share one mark, with the hints of a series. A remark with another unit or a factor is refused.

**Cost.** A rating has no key to overrule a remark, so that must be deleted.

**Test.** `test_a_rating_is_read_like_a_series`.
