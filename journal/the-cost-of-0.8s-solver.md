# What the solver's fixes cost

Three floods at scale 4 and seed 23, which nobody had tuned to, ran under `ledgerline run` on 32 cores of AMD EPYC. Release builds of 0.7.0 and of the fixed solver took turns. Each cell has wall and CPU seconds.
Other tenants disturbed the third round: its cores waited about 1,000 s in all, against 1 to 33 s in the others.

| flood | build | first | second | third | steps |
| --- | --- | --- | --- | --- | --- |
| a cloudburst on a town | 0.7.0 | 19.5, 596 | 18.5, 570 | 33.6, 723 | 36,426 |
| | fixed | 21.8, 671 | 20.2, 623 | 51.0, 901 | 35,287 |
| eight days on a lowland | 0.7.0 | 31.9, 870 | 26.4, 743 | 88.1, 1,640 | 361,501 |
| | fixed | 28.7, 802 | 27.3, 762 | 116.8, 1,845 | 361,501 |
| a forecast of 24 members | 0.7.0 | 15.2, 453 | 14.8, 439 | 37.7, 619 | 259,324 |
| | fixed | 14.5, 436 | 14.8, 443 | 32.6, 602 | 259,326 |

The town was slower in each round, by 9 and 12% in the two quiet ones, although it takes 3% fewer steps. That fits the 12% that [the true lines of crests and steps](crests-and-steps.md) cost on random towns, but it was not profiled.
The other two show no difference beyond the noise. No run redid a step.

The fixes stay, whatever they cost. Sewers, sub-grid cells and clusters were not timed.
