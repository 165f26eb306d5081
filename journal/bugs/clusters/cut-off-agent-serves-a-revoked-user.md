# A cut-off agent served a revoked user

**Found by** the models that wrote it, and shown by one that tried the known limits: a revoked user's fetch ran to its end.

**Cause.** An agent went by the last list that it had heard, however old.

**Fix.** The list holds for 8 s after the last word from the leader that gave it. Then modelers' connections for files and the page close.
The test is `an_agent_serves_modelers_only_while_it_hears_a_leader`.

**Cost.** With no leader for 8 s, modelers' fetches and uploads are cut, and their page and metrics get no answer in place of a 503. The admin's credentials still work.
