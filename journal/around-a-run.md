# The time before a run's first task, and after its last

All figures are from 12 virtual machines of 8 cores and a client of 4, whose traffic goes through tunnels. Times come from
`submit --trace --out`, the run's times in `ps --json`, and the size of the staging folder every 10 ms. Each run is removed
before the next.

## Before the first task

Seconds from the start of `submit`:

| flood, build | files accepted | started | first task |
| --- | --- | --- | --- |
| a county on 12 machines, 0.2.0 | 0.41 | 0.71 | 1.99 |
| ten minutes of it on 5 machines, 0.2.0, twice | 0.22 | 0.48, 0.49 | 1.27, 1.32 |
| the same on 7, now, on agents that have never run a flood | 0.11 | 0.15 | 0.28 |
| the same again, twice | 0.04 | 0.07 | 0.17, 0.18 |

I expected polls and fixed waits, and looked for them first. There are none on this path: in an agent's log, starting the
nodes and giving them their peers takes about 20 ms. It was all the executable. Its 29 MB went to one machine, then to a
second, and then down the tree, with a sync at each stage. `rm` deletes a run's files, so it went again for every run.

Every agent already has that file, since it is the agent. There were three ways to use that:

| way | why not, or why |
| --- | --- |
| run `/proc/self/exe`, and store nothing | A queued run would lose its program when the agents are rebuilt |
| copy it into the store when the agent starts | A thousand stand-in agents would write 29 GB that they may never use |
| **copy it in on first use, and never delete it** | It is then a file like any other, and only the first run pays, 0.1 s |

A user's own program and inputs are still shipped, now eight files at a time. I did not time that.

## After the last task

Seconds from the last task:

| flood, build | MB of maps | first byte | last byte | two copies | `submit` returns |
| --- | --- | --- | --- | --- | --- |
| ten minutes of a county, 0.2.0, twice | 181 | 0.21, 0.23 | 1.31, 1.36 | 1.01, 1.08 | 1.44, 1.52 |
| now, three times | 172 | 0.13-0.17 | 0.71-0.86 | 0.64-0.70 | 0.83-1.03 |
| 151 million wet cells, 0.2.0, once | 2,010 | 2.68 | 17.0 | 25.3 | 25.5 |
| now, once | 2,406 | 0.46 | 7.99 | 8.35 | 8.83 |

The client's disk took 194 MB/s from `dd`, and the large fetch now runs at about 300. So that disk is the limit, and more
streams would not help. A folder is published only once it is synced. What is left to gain is fewer bytes, or earlier ones.

Three changes made the difference. They were timed only together, and on more machines than before (7 for 5, and 9 for 7):

- **A part is read before it is synced.** A node wrote its part at the disk's pace and synced it, and its agent then hashed
  and checked it, before the client heard of it. Now the node writes to the page cache, and the agent offers the file
  as soon as it has its hash. The client checks every byte anyway. A part that proves damaged is made again, and the client starts over.
- **A save that the last task overtakes is abandoned.** The surprise in the timeline was that second copies of 290 MB took
  22 s. That run's first save was due half a second before its end, with gigabytes for the same disks and links. I infer
  that this was the cause, and did not run it without saves. The price is that a loss during collection goes back one save further.
- **Each machine copies its parts to the next.** A hash chose the second machine, so some got three parts and some none.

Early exports are now fetched while the run goes on, too. A flood's final maps can't be, since they depend on its last step.

I did not let `submit --out` return before the second copies exist. With many machines they end with the fetch, so it would gain
0.4 s of 8.8, and `rm` or `ps` straight afterwards would find a run that has not ended. Nor did I remove the repeated hashing.
It runs at gigabytes a second beside links of 80 MB/s, and it is how a damaged copy is found.

## A paused machine

A fetch waited 5 s for a handshake and 20 s for bytes, although another copy was up. It now leaves a machine that sends
nothing for 2 s, and doubles that whenever all copies of a part fail. The time counts from the last byte and not for a
chunk, so a slow link is not taken for a silent one. With one of three stand-in agents paused, a fetch took 2.6 to 2.8 s, against
5.6 in the two of three tries in which 0.2.0 asked that agent. The part starts again from its first byte, because a sender can vouch only for a whole file.
