# A GeoJSON that a server had cut short passed

**Found by** a model testing the clients and connectors. It had 50 houses of 200, and said so.

**Cause.** The keys that say so were skipped.

**Fix.** `exceededTransferLimit` is refused, and so is a `numberMatched` or `totalFeatures` above what was returned.

**Cost.** A page that was meant needs that key deleted.

**Test.** `test_a_download_that_says_it_was_cut_short_is_refused`.
