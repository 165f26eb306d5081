# When to copy the state

A broken batch sends a flood back to its restart point. That was time 0 until a tenth of the run had been redone, and then it moved every 16 batches
to the end. So the first surprise could double a run, and after it the copies never stopped: *county* saved 11.1 GB and not 4.6.

A copy has the water and the records, 32 bytes a cell beside the 36 that are held anyway. But a save skips tiles that have not changed, so what is *saved* depends on how often the point moves.

## Options

A storm on 2,048² cells with no broken batch, on four nodes with a save every 4 s. These are single runs on a busy machine.

| the point moves | bytes to backups, for each save | most memory on a node | CPU | one break can cost |
| --- | --- | --- | --- | --- |
| never | 152 MB | 72 MB | 143 s | 100% |
| at half of the steps | 162 MB | 117 MB | 144 s | 50% |
| at each quarter | 180 MB | 124 MB | 146 s | 25% |
| 64 times | 287 MB | 129 MB | 150 s | 1.6%, and two batches |

Those that I only reasoned about:

- **Copy only the water.** The records already hold the broken steps' peaks by the time that anyone knows.
- **Leave the copy out of saves,** and go back to time 0 if it was lost. The list of tasks would then depend on faults.
- **Redo only near the broken cell.** That needs the earlier water around it, which is the copy again.
- **No copy once the rain has stopped.** I built this first, since it left the usual storm with no copy at all. Then I read *county*'s log: its signal goes on rising after the rain, from 15 to 22 m/s.

So a bound takes the memory of one copy, for half of the run. It need not take the saves.

## The rule of 0.3.0

[A later entry](flood-bounding-redos.md) has a tighter bound and a smaller copy.

Shares are of the run's steps, with those to come estimated at the present Δt. Shares of the time would not do, since a surge can take five times the steps for each second.

- The first copy is made at half, and later ones after each quarter. None is made near the end, or once a storm with no other source is over and its signal has come to rest.
- Nor is one made under rain alone while `max_dt_s` leaves room for a signal a quarter faster. On twelve machines the copy had taken *storm*'s nodes from 600 to
  1,100 MiB, and its saves from 3.4 to 7.9 s, so that less than half of the work was saved.
- An **alarm** has the point move 64 times a run, for the next fifth of it. Alarms come from a broken batch, from an inflow or level that is about to raise the signal by a quarter,
  a breach, rain twice as heavy as any before, and a storm's currents on smooth ground. A foreseen one moves the point before the surge begins.
- There is no alarm in the first 3% of the steps, where going back is cheaper than a copy. Steps redone count towards those.
- After a break the point moves to the broken batch's start. A front that reaches a cliff breaks three or four batches in a row, and each used to replay the same steps.

No result depends on any of this, since a redo repeats the sound batches exactly. So the rule is free to use the duration, which a plan must not.

| steps redone | 0.2.0 | now |
| --- | --- | --- |
| a surge at 5,000 of 6,000 s reaches a cliff | 70% | 2.5% |
| a steady river reaches a cliff 5 km on, with no alarm | 50% | 11% |

A break with no alarm, just before the middle of a run, still costs up to half of its steps. Storms on smooth ground are alarmed for as long as they build, and save almost twice as much.
