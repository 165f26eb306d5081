# A resume counted as a recovery

Found by a model using the page. A run that gave way, or was cancelled and resumed, showed "recoveries 1", which an alert on that metric would take for a fault.

A stopped run starts its nodes the way that a new leader restarts lost ones. The record already says that it was stopped, so restarts now count only once all nodes have run again.
A fault during that very start is logged, and not counted.

**Test:** `going_on_after_a_stop_is_no_recovery`.
