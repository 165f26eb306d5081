# Breaking the last changes of 0.7

A model that had written none of them tried the last changes as a user would, with features combined. Floods were held against much shorter steps,
and against the build from before the changes.

## Found

**Slowed films made false peaks on long chutes.** The bench's drops are at most 15 cells long, its inflow has a plateau, and it reads no section. These are spillways with a slope of 0.7 and an n of 0.014, whose inflow
goes from 0.2 to 0.6 m²/s and back.

| chute | rise | peak discharge at the foot, too high by | before the films |
| --- | --- | --- | --- |
| 40 cells of 2 m | 600 s, from dry | 0.7% | 0.0% |
| 40 cells of 2 m | 60 s | 3.7% | 0.0% |
| 40 cells of 2 m | 10 s | 13% | 0.1% |
| 80 cells of 1 m | 30 s | 7.5% | 0.0% |
| 60 cells of 5 m | 60 s | 11% | 0.0% |

The worst of 40 random chutes under pulses was 30% too high, and its depths below the foot 19%. So [the films were taken out](slowed-films.md), and all these chutes are as they were before: `test_a_quick_rise_keeps_its_peak_on_a_spillway`.

**A flood waited for ever on empty disks.** A first level counts every cell as wet. A coast of 12 million cells with 1% of water was said to need 784 MiB of three disks of 200 MiB, and with `--nodes 2` it completed there with five saves.
An estimate that no removal could make room for now counts as none: `no_run_waits_for_more_than_any_removal_could_free_and_only_a_quota_holds_it_back`. A high estimate that removals could make room for still waits, and says so.

**Shortening the age of results** removes at once those that are older already, as its code shows. The manual said that setting it never does.

**A bore on a long street is too high,** and was in 0.6.1. It is [a known issue](../README.md#floods). These have 250 cells of 2 m and the same inflow:

| slope | n | rise | `alpha` | discharge, too high by | depth |
| --- | --- | --- | --- | --- | --- |
| 8% | 0.015 | 30 s | 0.9 | 45% | 34% |
| 8% | 0.015 | 30 s | 0.45 | 2% | 4% |
| 8% | 0.015 | 60 s | 0.9 | 5% | 3% |
| 8% | 0.03 | 30 s | 0.9 | 16% | 10% |
| 2% | 0.015 | 30 s | 0.9 | 21% | 19% |
| 15% | 0.012 | 30 s | 0.9 | 25% | 65% |
| 15% | 0.012 | 30 s | 0.45 | 8% | 6% |

With 100 cells, the first is 2% too high. So the rise seems to need room to become a bore, which long steps then damp too little. It was [traced later](bugs/solver/roll-waves-go-by-the-step.md) to roll waves, which short steps damp too much. The test adds its slope to one of 2%.

## Held

| what | tried |
| --- | --- |
| films | 20 cliffs, stairs, roofs and spillways with rain, soil, wind, breaches, pumps, culverts and weirs, one with a sewer, and six mountain gullies under bursts of rain. Peak discharges were within 2% |
| their bits | nine of those in three sizes of block on one to three nodes, and continued from two times. Three on the emulated GPU |
| surges and ripples | 24 lakes up to 20 m deep under pulses, sudden levels, breaches and falls. None was over 2 mm worse than before |
| walls | an S-bend, a ring wall, a tank, islands, a cone and nodata, in cells of 1, 2 and 4 pixels. Lakes stayed at rest, the ring stayed dry, volumes balanced to 4 in 10⁸, and blocks and continuing changed no bit. Stirred tanks with next to no friction calmed down |
| disks | three greedy users on one disk of 400 MiB and three of 150. None of their runs failed, though some restarted on full disks, and a fourth user's small runs completed. An age removed only complete runs, and the waiting ones then started |
| polders and outlets | 30 valleys, rivers and coasts. The new refusals were a gauge 50 m from an uneven outlet, and a ditch behind a flap that the ebb empties |
| resumes | nine ways to list or import a new file, of which none mixed two results. Imports of large packages stopped no resume. GDAL lists a raster's folder, so a new note there does |
| the report | six options with houses, and names with markup, quotes, line breaks and formulas, in a browser |

Not tried: a real GPU, real machines, resumes on a cluster, a change of leader while results age, and the guard of memory.
