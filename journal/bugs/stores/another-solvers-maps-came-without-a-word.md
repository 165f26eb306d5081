# Stored maps of another solver came without a word

**Found by** a model testing upgrades. A flood's command was given the stored maps of another release with exit code 0, though its own solver gives others.

**Cause.** The leader took any results that named their edition for current ones. It also compared with its own edition, which during an upgrade is not the command's.

**Fix.** The warning comes whenever the stored release is not the command's, in either direction. The command checks too, since the leader may be of 0.7.0, and since `fetch` shows no log.
It goes by the release that the fetched parts name.

Real builds of 0.7.0 and 0.8.0 gave the warning in three of the four pairings of command and leader.

**Left.** A command of 0.7.0 under a leader of 0.7.0 says nothing of a later release's results. Neither of them can be changed.

**Test.** `results_that_another_release_has_stored_come_with_its_name`.
