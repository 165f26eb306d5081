# Three copies became two

Found by a model testing a cluster's upkeep. A pool of `--no-vote` machines was reclaimed and forgotten, and two came back. A `--copies 3` run then saved on two, dropped its save on three, and said nothing.

The leader asked for no more copies than the cluster had members. That was meant for an admin who removes a dead machine, but forgetting one also shortens the list.

| option | verdict |
| --- | --- |
| Always ask for three | A run on three machines could never end once the admin had removed a dead one, which the manual allows |
| Forget no machine that a run counts on | A submission that is still uploading is not in the registry, so it could slip through |
| **The registry counts the machines that it has forgotten** | They count like machines that are down |

The count starts at 0 in a registry of 0.6.0. Each new machine of the pool takes one off. At first none did, so the admin's removal would never again have lowered the copies.

Test: `three_copies_stay_three_after_a_reclaimed_machine_is_forgotten`.
