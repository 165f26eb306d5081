# A state of 0.2.0 took a moved `start` or a mistimed forecast

The README admitted it. A forecast that was timed from its own start lost all its water up to the first run's end, with only a note.

## Cause

That release kept neither `start` nor the series, so nothing was compared.

## Fix

`state/unrecorded.rs` uses what it did keep: the volumes of rain and inflow. A series that changes must begin at the first run's end, or its past must give
that volume. Levels have no such witness, and neither have inflows beside them, since the ledger adds the two.

A dated storm that lies inside the first run has the same volume under a slightly moved `start`. So the volume counts for dates only if the rates at the run's two ends differ.

## Test

`a_state_of_version_1_refuses_series_that_may_be_on_another_clock`, in crates/flood/tests/solver/continuing.rs.

## Cost, and what was not chosen

An unchanged tide or finished dated storm must be cut to begin at the first run's end. Refusing every series with a past was simpler, but refuses the unchanged
design storm. The kept hash of the last minutes was no witness, as a dry end matches any storm.
