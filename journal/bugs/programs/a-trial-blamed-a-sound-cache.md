# A trial blamed a sound cache for its own confinement

Found by a model testing users' programs. A dict over a SQLite database failed the run. So did a cache whose tool read a deck from an open scratch file, after the last task.

**Cause.** The trial's folder was read-only, or its write went to a private copy. Only four kinds of exception were put down to that.

**Fix.** [A control must repeat a real task under the same confinement](../../controls-for-trials.md).

**Cost.** A checksum of each kept task, and a fork or two once a trial differs.

**Test:** `test_no_cache_is_blamed_for_what_its_look_up_meets_in_a_trial`.
