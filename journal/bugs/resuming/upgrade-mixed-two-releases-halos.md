# A Python run went on through an upgrade, and mixed two releases' halos

**Found by** a model checking a cluster's record against its promises. A script whose grid is seeded by block saved under 0.4.0. After the upgrade it went on by itself,
and completed with the bits of neither release.

**Cause.** A script gets each machine's module, and [the new halos](../programs/python-first-halos.md) left the list as it was. We had counted on the digest of the first tile,
which is compared only between nodes and may be uniform.

**Fix.** A run's record says whether its saves began under 0.5.0. `Run::check_release` refuses a script with earlier saves or early exports, and a new leader fails such
runs before any node starts. Floods now fail there too. The saves stay until `rm`.

| option | outcome |
| --- | --- |
| Refuse by the release that submitted it | Also refuses queued scripts, which have computed nothing |
| Refuse only grids whose halos differ | Keeps the old halos' code, runs `init` over the whole grid, and misses the module's other changes |
| **Refuse by the release that began the saves** | chosen. A script that would have been right is refused too |

**What stays.** `run --resume` is the user's word that nothing has changed. A registry that is put back from before the script started, during the upgrade, knows of no saves.

**Test:** `an_earlier_releases_python_scripts_are_refused_only_if_they_have_saved`, on disks that 0.4.0 wrote.
