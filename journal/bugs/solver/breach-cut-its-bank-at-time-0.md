# A breach cut its bank at time 0

Found by models testing flood studies. It showed in four ways, on a terrain that has the bank:

- A breach that had not begun choked the flow over its bank.
- It stirred a lake given as `initial_depth`, which fell into the notch.
- A gradual one passed too little while it grew.
- A continued run refused a future breach of a wet bank, as terrain that had changed under water.

**Cause.** The notch was cut before the run, and each of its faces had a crest at the old height (see [flood-levees](../../flood-levees.md)). A row of crests
is a row of weirs, and each loses a velocity head. The cells between them were pits.

**Fix.** The ground falls during the run, which that page had ruled out because the ground is never sent or saved. It need not be: it is a function of
time alone. A task copies its bed and lowers the notch, if a breach in its tile has begun. The fall has up to 200 stairs, on which batches end, so the
bed is constant in a batch and the same at any block size. The crests on the notch's faces are gone.

- Water keeps its depth as the ground falls, so the ledger needs nothing. A flooded cell's greatest depth grows by the fall, which keeps `max_level.tif` true.
- A weir's face was in parts from time 0, at the gap's ends, which changed its rounding. It is whole until a breach begins.
- A state of 0.4.0 has water in a notch that has not begun. That water keeps its level over the bank, and the rest counts as infiltration. The same rule
  lets a continued run widen or slow a breach.

A breach after the run's end now changes no bit. One within it ends a batch, as a snapshot does. At half of its fall, a gradual breach passes 0.87 of
1.705·L·H^1.5, and 0.86 once it has fallen.

**Cost.** Up to 200 more batches for each gradual breach of a bank, and a copy of the bed in each task near a notch. One river took 4,069 steps,
and 3,971 before. A bank under 2 m of still water that goes at once leaves a hollow, whose collapse reached 1.6 m above the lake and 4.4 m/s. Over 300 s it
was 3 cm and 0.04 m/s. Keeping the level instead would make water out of the bank.

**Tests.** `python/tests/test_flood_breaches.py`. Those of the four symptoms were expected failures before, with looser limits.
