# Fault tests that don't race a clock

## The problem

A test that kills a node "at 80%" must catch the run there. With `sleep_us` sized to leave a window, a slow fsync or a starved test process misses it, and a wide window makes every test slow.

## Options

| option | verdict |
| --- | --- |
| long sleeps in the list | a race, only a rarer one |
| a kernel that blocks until the test lets go | a save waits for running tasks, so nothing would be saved at the point of interest |
| a brake: past task K, each task dawdles for up to 0.5 s while a folder exists | chosen. The run all but stands still, goes on saving, and finishes at full speed on release |

The brake lives in `crates/cli/examples/test_programs.rs`, so the product has no test hook. Only the third option was built.

A node is destroyed by stopping it, renaming its folder away, and then killing it. Killing first would race the launcher, which restarts a node on the old disk at once.

## What the first run found

38 tests ran minutes after the node process first existed. No tile was wrong. They found:

| fault | seen as |
| --- | --- |
| the final counters were taken when each node's own last task ended, but an owner goes on sending after that | 65,320 transfers reported of 70,000 |
| the allocator fragmented on aligned 2 MiB buffers | 525 MiB resident under `--memory 64MiB`. The runtime's own count can't show this, so the tests ask the kernel |
| the audit chose a task by its kernel's earlier times | one 15 s task ran twice |
| a resumed command reported the earlier command's counters | `run_seconds` above `total_seconds` |
| a flood's list hash left out the scenario's numbers | `verify` accepted 51 mm/h of rain for 50 |
