# Copies of inputs and results, and saying when they are gone

## The problem

`--copies 3` covered only saves. Files always had two copies, so losing two machines destroyed a finished run's results.
`ps` went on saying complete, and `fetch` kept asking until its patience ran out.

## Copies

A file now has the most copies that any run which needs it asks for. If the third can't be made, because only two machines
are up or have room, the submission or the run is confirmed with two and the third follows. Waiting would have let one full
disk on a cluster of three stop every such run. Saves already make the same choice.

## What counts as lost

The leader can't tell a machine that is gone from one that is down.

| option | outcome |
| --- | --- |
| Say lost only once every machine is back without the file | Destroyed machines never come back, so it would never say so |
| Record the loss in the registry | It would be wrong after every long reboot of two machines |
| **Work it out for each view, from who is up** | chosen |

So `lost` can turn into `complete` again, and the message names the machines to bring back. The price is that a `fetch`
during a partition of over `--silence` now fails at once, where it might have waited that out.

The tiles' names are in the very parts that are lost. Agents read each part through when they take it in, so they hand the
leader its first names, and the registry keeps 64 KiB of them for each run.

An agent lists its files every 30 s. It now also does so when it is asked for one that it lacks or finds damaged, so a
`fetch` that meets the last bad copy gets the verdict within a second or so.
