# A store lost an audit's finding

**Found by** a model reading the store's code. Faulty work could be resumed if the latest claim had rotted, or if another run had taken the store over before the finding was written.

**Cause.** The finding was a field of one upload's claim. So it had one copy, and only the store's present run could write it.

**Fix.** The finding is the *name* of an object, made of the work's start and identity. Its bytes only give the text. A run that was ousted still writes it. Every admission, upload and fetch looks for it, so
the run that took the work over can store no more, and its `wait` fails with the finding. Only an upload after `--fresh` deletes it. The claim is still written too, for 0.6.0, which ignores the new name.

**Tests.** `an_audits_finding_outlasts_damage_to_all_that_was_written_for_it`, and the next. Both were expected failures.
