# A damaged pickle of a state passed

Found by a model testing the guards.

With one sector zeroed, 5 of 164 pickles gave results that were wrong by up to 1.49 m.

**Cause.** A state in memory is not checked, since it has not been on a disk. A pickled one has.

**Fix.** A pickle has a checksum of all its files and of the changed depths, and unpickling checks it. Pickles of 0.7.0 have none, and open as before.

**Cost.** One pass over the state each way.

**Test.** `test_a_pickle_of_a_state`.
