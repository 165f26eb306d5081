# A run that was held back was "about to start"

Found by a model checking the record of clients' requests. A run with `--save-every never` doesn't start while a higher one waits. Its cores were free, so `ps` said "it is about to start" for as long as that lasted.

The rule stood in the decision alone, and the explanation didn't know it. Both now ask `Intent::holds_back`, and `ps` names the higher run.

**Test:** `a_run_that_never_saves_says_which_run_holds_it_back`.
