# A drowned bank that goes at once splashes

**Found by** a model testing breaches. It is still open.

**How it shows.** A bank under 2 m of still water is breached at once, and the greatest level is 1.4 m above the lake. It is 0.7 m if the water stands on both sides, just under the crest.

**The cause.** Water keeps its depth as the ground falls, so the bank leaves a hollow, which collapses. That is the equations' answer, and no error of the steps: `alpha = 0.3` gives the
same, and so does a run that starts with that hollow and has no weir. 0.4.0 had no splash, because it [cut the notch at time 0](bug-breach-cut-its-bank-at-time-0.md).

The ground's volume has to come from somewhere, so a fix must make water or take time. Both were tried.

| try | the splash | a dam break of 44,400 m³, which peaks at 411 m³/s after 27 s |
| --- | --- | --- |
| cells over 10 cm deep keep their level as the ground falls | none if the crest is drowned, and 0.5 m if it is dry | makes 1,150 m³ of water, or 3,800 m³ if it is gradual |
| a fall of 10 s | 0.5 m | |
| of 30 s | 0.2 m | |
| of 60 s | 0.09 m | peaks 15% lower and 40 s later |

Either spoils the common case for the rare one. Filling the notch only up to the lower of the two sides' levels would not, but a block's task sees neither foot of a wide bank. It was not built.

**The test** is `test_known_issue_a_drowned_bank_that_is_breached_at_once_splashes`.
