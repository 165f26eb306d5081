# A round between machines

## Questions for real machines

1. Of the 12.5 ms that a round of `town` takes on sixteen machines, what is the tunnels', the packing's, the wake-ups' and the imbalance's? Stand-in machines have no tunnel that competes with the workers for a core.
2. Which of these shorten it there: smaller blocks, workers that never sleep, a spinning pump, no bands, no packing, another congestion control? Stand-in machines lose no time to other tenants when they wake.
