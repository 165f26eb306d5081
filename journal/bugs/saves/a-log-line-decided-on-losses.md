# A line of the log decided whether a run could complete without its lost exports

**Found by** a model reading the code. The collection searched the log for the failure's words. A log drops its oldest lines, and any other failure might quote those words.

**Fix.** `Run::accepts_losses` is set when a run is resumed after failing for `Cause::MissingExports`. A run that was resumed before this change fails once more, and keeps its save.

**Test.** `a_run_accepts_losses_from_when_it_is_resumed_after_failing_for_them`.
