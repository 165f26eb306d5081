# The engine's shape

The problem: one state machine has to run tasks out of order, bound memory, pace transfers, cut saves and restart from
them, with no I/O, at about a microsecond a task. These are the places where the obvious way would not do.
They were settled by argument before any code ran; the simulator then checked them.

## The prefix counts started tasks, not finished ones

A reader's prefix tells an owner what it may drop. A started task already holds its inputs, and is inside every later
cut (rule 8), so nothing can need those inputs again except a replay, which has its own retention. Counting from the
start frees a version one task earlier, and makes the prefix in `Progress` and the prefix of a cut one function.

## A cut is stored as its complement

"The set of started tasks" can grow without bound: in an ensemble, one early task may wait while millions of later ones
finish. The set of *unstarted* own tasks up to the walk's position is bounded by the window. So a cut is that position
and those exceptions. Rule 9 then takes two lines: keep the restored cut's exceptions that the walk has yet to reach.

## Version 0 is a recipe

A tile's first value is zeros plus a deterministic function, so it is never saved or spilled, and evicting it is free.
For the flood solve that keeps the terrain out of every save. The price is that inputs must not change under a run,
which the agents check, and that recipes are audited like kernels.

## Everything that needs memory is a task

A `flow.read`, a send of a spilled version and the final collection each need a version in memory. Giving each its own
path would have meant four ways to make room, each with its own deadlock argument. They are tasks with one input.

## Wrong guesses

- **The no-deadlock argument missed sends.** An owner's earliest task may reserve nearly all of its memory, for an input
  that depends on a version that this same owner has spilled and must first load to send. The first answer let that send
  overdraw, on the guess that the corner was too narrow to matter. The simulator broke the memory bound with it in 4 of
  10,000 seeds. Now the owner withdraws its wants, sends, and asks again.
- **Rule 5 is not enough when the largest task grows.** Room is reserved against the largest task *seen so far*. A
  larger one, walked later but ready sooner, could take the one staging slot and starve an earlier task that the
  reservation depends on. So a task that can't fit beside what is in flight is set aside, not staged.
- **An owner's counters are not final when it finishes.** It may send versions after its last task. `stencil` on 41
  nodes reported 59,998 transfers of 60,000, until the coordinator probed once more at the end.

## Relays pull

To spare the owner of a hot tile, a `Have` could carry a list of nodes to forward to. Then a break between relay and
child is seen by neither the owner nor, perhaps, the child. Instead the owner answers a want with "ask that reader". The
child then has an open want on a link of its own, and the one recovery rule, "after a break, ask the owner again",
covers it. Wants go out before the data exists, so the extra round trip is usually hidden.

Fan-out on one machine, `fanout` on 8 nodes, ms: 4 gave 235, 189, 196, and 2 (with an 8 MiB copy budget) gave 162, 157,
139. A second trial of fan-out 2 alone gave 206, 198, 207 against 212, 191, 233, so the gain was not the fan-out's. It
stays 4, which is 5 hops for 1,000 readers where 2 is 9.

## Replay's retention is all or nothing

If one version that a lost reader needs is gone, the replay fails anyway. So when the budget overflows the owner drops
everything and keeps nothing until its next cut. A traffic-heavy list then pays for at most one budget of copies a
save, not for every transfer.

## A read's value travels through logs

The flood solver reads one small tile a batch, on every node. As an ordinary input, that costs its owner a want, a send
and a progress message for each of 600 nodes, every 12 ms or so. That was an estimate, not a profile, and it was enough
to act on.

The relay tree for large tiles doesn't help. Naming a relay costs the owner as much as sending a small value, the
progress messages remain, and a relay drops its copy as soon as the solver overwrites the tile, so a slower child falls
back to the owner. But every node keeps every value that it has read, in its log, for ever. So a node more than one hop
from the owner asks its parent's log, and the owner owes it nothing. The log gained each value's stamp, because a task
on the child may use the same copy. The owner of 600 nodes now handles 96 messages a read, not 1,800.

The simulator's check that a save is enough had demanded the version itself whenever any node's cut lacked a read. It
now demands it for the owner and its children, which are the only nodes that can ask for it.
