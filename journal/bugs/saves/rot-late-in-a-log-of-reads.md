# Rot late in a long log of reads outlived saves

**Found by** the models that wrote the store, who listed it as a limit. Each save is to mend rot in both copies, but a segment of the log of `flow.read` values was read
back only in its turn: the thousandth in one save of 16. The turns began anew with each process. A save could so be confirmed with a damaged copy, and one loss then stopped the run.

**Fix.** The turns are deleted. A segment is read back like any unchanged tile.

**Cost.** The turns were there because reading a growing log at every save is quadratic. But by default saves are at least 1/50 of the run's age apart, up to 10 minutes, and 40 times their price,
so that bound holds for the log as it does for tiles. With a short `--save-every`, a log of hundreds of MiB makes each save slower.

**Test.** `rot_late_in_a_long_log_of_reads_is_mended_by_the_next_save`, which failed before.
