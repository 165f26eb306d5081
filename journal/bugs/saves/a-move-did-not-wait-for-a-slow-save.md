# A slow save was not waited for, and three loose checks of the simulator

**Found by** a model that took the simulator's excuses out, one by one.

## Work that was redone despite notice

The check that ample notices cost no work was waived if the run logged that it made no save, or if a save had taken over 1 s. Without that, 3 of 30,000 seeds with `--focus notices` failed.

**Cause.** A move to another zone or machine waited for a last save for twice the patience and the last committed save's duration. A first save, or one that is slower than the last, was given up although it was getting on, and no machine was about to go.

**Fix.** The wait grows with the save that is under way, and counts one that all nodes answered even if it didn't commit. A save that stands still ends it after 120 s.
The test is `a_move_to_a_new_zone_waits_for_a_slow_save_but_not_for_one_that_stands_still`.

Three of 60,000 seeds then still failed, all outside the promise. In two, the last machine that was up got notice, so no save could be made. In one, the save took over half of the notice. So the check is now waived only if too few machines
are up, which no longer depends on what the product logs, or if a save takes over a quarter of the notice, 6.25 s.

## The last save before a move, in too few zones

Held to every zone that is up, over 30 of 20,000 seeds with `--focus notices` or `zones` fail. That check is wrong: a run reaches a new zone only by a move, and the move must follow this very save if it is to redo no work.

What matters is that the commit, which deletes the save before, makes nothing less safe. The excuse didn't check that. Now the last save must be in as many zones as the run's nodes held the one before in, machines on notice included.
It is still not called saved until it has every zone. The product passes. Counting the folders that nodes had already left as well, about one seed in 20,000 fails: such a folder happened to outlive its zone's part in the run. No promise counts those.

## Machines that were never tried

0.6.0 counted a machine as tried once a spawn had arrived there, and now a spawn that was ordered counts. With the old rule, seed 8,297 of `--focus zones` fails, alone among 30,000. Its machine lost power with the order on its way, and came back without the node.
The leader gets just the same messages if the order arrives a moment before the cut, when the old rule lets it avoid that machine. So no product could pass the old check, and the new one stays.
