# A save that was only found on the disks had no roster

**Found by** the model that made the roster. If such a save was lost before the next commit, the stop named the tiles of the save before it.

**Cause.** Nodes listed their tiles only at a cut, and the leader that heard those lists was gone.

| option | verdict |
| --- | --- |
| put the lists in the record before the commit | one more write at each save, and a found save has often had no leader to write them |
| put names in the manifests | lost with the very part whose tiles are wanted |
| **each node lists the part that it has restored** | chosen |

**Test.** `the_newest_tiles_of_a_save_that_was_only_found_are_named_without_the_program`, whose scripted nodes now send that report. The simulator checks the names of every roster.

**Cost.** A restarted node sends its names once more. Until all have walked back to their cuts, the older roster and the walk still serve.

The new report changed the simulator's seeds, and 8,297 of `--focus zones` then failed a check that was wrong. A machine lost power with its first order to spawn on the way, so the leader avoided it, as it may.
The check took it for untried, since it counted the spawns that arrived. It now counts those that are ordered.

**A later save could commit first.** A node may save again before its walk is back at its last tiles, and its late list was then thrown away, since it was of an older save. The roster now notes which nodes still owe one, and takes their names when they come.
It leaves out tiles that had a version in the old save and have none now, since those were discarded. Until then a stall says that newer tiles may be missing too. Holding the save back for the lists was not built: a name is not worth a save.
See `the_newest_tiles_of_a_found_save_are_named_although_another_commits_first`.

Probes changed the simulator's seeds again, and two then named a tile that was not missing. In 8,547 of `--focus notices` the run went back from a found save to the committed one, whose roster it had replaced. It now keeps that until the next commit.
In 6,521 of `--focus shifts` a reshard had listed tiles beyond its save, and a shift gave one to another node. A reshard's list now ends at its save.
