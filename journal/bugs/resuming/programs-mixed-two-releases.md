# Wrapped scripts, C programs and `ll.flood.run` mixed two releases

*Superseded by [editions](../../editions.md).*

Found by a model testing the operator's tools. Three kinds of run went on through an upgrade by themselves, and ended with the bits of neither release: a wrapped script with pure kernels,
a C program on the shared library, and a script whose kernels solve floods.

**Cause.** [The guard](a-scripts-saves-of-0-6-0-were-taken-up.md) searches a plain script's source for pure kernels, and sees nothing else.

**Fix.** Each node of a script or a C program notes the release among its save's variables, which changes no format. If it has restored a save without that note, it fails the run at the first use of
a pure kernel or of the solver. The saves are kept. To refuse every save of 0.6.0 would be simpler, but most are sound.

**Cost.** Such saves from earlier builds of 0.6.1 lack the note too.

**Tests:** `test_saves_of_an_earlier_release_are_refused_for_what_has_changed_since`, and the one after it.
