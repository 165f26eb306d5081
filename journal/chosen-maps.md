# Maps that a scenario chooses

Every flood kept five lines of records for each cell, and wrote six maps. A very large one wants fewer, and a study wants others: the time of the peak,
the duration, levels and velocities. None of the new ones may slow a flood that does not ask for it.

## Fewer records

A row of the records' tile now has only the lines that `maps` needs. The greatest depth always stays, since arrivals, the notes on where water left, and an
ensemble's joint maps go by it. With `maps = ["max_depth"]` a cell has five saved numbers in place of eight.

A tile for each line would have let a save skip a line that has not changed. But under rain some cell of every block changes, and each task would have had up to five more accesses.

A kept state has the same lines. Keeping the usual ones whenever `keep_state` is set would have spared a refusal later, but a daily forecast is just the run that wants to be small.
The refusal has two fixes, and prints both: drop the map, or start the maxima at the state's end.

## Duration

| option | verdict |
| --- | --- |
| count whole tasks, by the depth at each one's end | no: a task is up to 80 s, and so is the error at each end of a flood |
| add each wet step to a 32-bit sum | no: after a week its unit is 1/16 s, and equal steps round the same way each time. It also changes in every flooded cell |
| add the time when the flood leaves, and take it away when it comes | nearly: the value is then negative, and -9999 in a kept state's map means nodata |
| **at each crossing, replace the record by the time less itself** | kept |

The last is the duration while the cell is dry, and the present time less the duration while it is flooded. It rounds only at crossings, which are interpolated as arrivals are.
On a beach under two tides, three cells had 14,400, 9,781 and 921 s, where the tides give 14,400, 9,780 and 900.

Both times are noted in the kernel's loop for floods with soil or maps of rain. So the plain loop is unchanged, and a flood that wants them leaves it.

## Velocity

Velocities live on faces. The plain mean of a cell's two would give a lake the speed of every trickle that falls into it. So each face counts by its own depth over the
cell's, but for at most 1, since discharge over depth is unbounded at a front. A block's first west and north faces are its neighbours', and its halo is stale between
tasks. So a sweep that does nothing comes first. Reading the neighbours' tiles instead would have sent whole blocks between nodes.

## The place that limits the step

The kernel finds the fastest signal at every step, but only as a maximum over lanes. Carrying a place along would cost its innermost loop. A pass over the water after each batch would cost a mostly dry river more
than its share. So the water is searched 16 times in a run, and each look stands for the steps since the last. The share is good to a sixteenth of the duration, and the note says "about".

## What they cost

These are CPU seconds of a storm on 768 x 512 cells, in 12 runs each, side by side on a machine that was busy otherwise.

| | least | median | most |
| --- | --- | --- | --- |
| before | 1.65 | 1.79 | 2.30 |
| the usual maps, which have the same bytes as before | 1.66 | 1.79 | 2.33 |
| `max_depth` alone | 1.56 | 1.69 | 2.11 |
| that, with the time of the peak and the duration | 1.71 | 1.86 | 2.39 |
