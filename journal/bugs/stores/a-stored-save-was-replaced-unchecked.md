# One bad read or one rotten upload cost all stored work

A model reading the code suspected both, and a model testing buckets showed them. One garbled read of a manifest made the next upload delete it and its pieces.
One bit that flipped as the store wrote a piece let that upload replace the good save. Either way the next cluster started from zero.

**Cause.** A manifest with a bad checksum counted as absent. An upload was checked by its listed sizes, and the store held one save.

**Fix.**
- An object is read three times before it counts as damaged. A manifest that still can't be read keeps itself and every piece that it might name, until the results are stored or `--fresh` is given.
- Each piece and manifest is read back and compared before the upload counts.
- The save that the run last stored or fetched stays beside the new one.
- Two stored saves would have shared their early exports, so one rotten export would have spoilt both. A new save now takes over the copies of the save that it *deletes*, so each export has two copies in turn. They are rewritten every 12 uploads, not 6.

Trusting the request's checksum would save the read, but it covers only the way to the server, and the results have no second copy to fall back on.

**Cost.** Twice the traffic for each upload, also within a notice, and room for one more save. Results that rot after they were read back are still computed again from zero.

**Tests.** `rot_in_all_that_the_newest_save_names_costs_only_that_save`, `an_upload_that_does_not_come_back_does_not_count` and `a_manifest_that_can_not_be_read_is_not_taken_for_absent`.
