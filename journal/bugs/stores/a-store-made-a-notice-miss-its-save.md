# A store made a notice miss its last save

A model reading the code suspected it, and a model testing notices showed it. With `--store` and one slow disk, a node moved unsaved after a notice of 8 s, though saves took 0.4 s.

**Cause.** A notice starts an upload, and no save commits while the one before is copied aside, for up to 60 s.

**Fix.** That hold ends once the run has a node on a machine on notice. A copy that is overtaken fails its checks, and starts again with the newer save. Skipping the first upload instead would store nothing if the last save hung.

**Test.** `a_copy_for_the_store_that_hangs_does_not_cost_a_notice_its_last_save` blocks the copy on a named pipe.
