# Zones

## The problem

Machines backed each other up in groups of three, by a hash of their names. That keeps the number of fatal pairs low when machines fail one by one. But
a rack is then a random sample of the machines, and a large sample holds some pair. With real agents, losing 15 neighbours of 150 killed the run 72% of the
time. The voters were the first five to join, which tend to share a rack.

## One rule

Five places counted copies, each in its own way: the commit of a save, the repair of a stopped run's save, files, surplus copies and `cluster status`. All now ask
`Spread`: on this many machines, and in as many zones as there are. They differ only in which zones they say there are.

| which zones count | |
| --- | --- |
| all that members name | This is how machines are counted. But with two zones and one lost, no save would commit until an admin removed a rack of machines by hand |
| those that the run spans | Always possible, and no promise: a run that starts in one rack stays there |
| **those that are up and can take a copy** | Chosen. A lost or full zone stops nothing, and a new one is used at once |

A machine that names no zone could share one with all such machines, or be its own. In the first case, the first agent to be restarted with `--zone` would get
a copy of everything. In the second, a cluster without zones is just a cluster of many small ones, so there is no second path through the code.

## Votes

Each seat goes to the zone that has the fewest. With zones of ten, one and one machines, five votes are three, one and one, and the large zone can't go. Three votes
survive any zone, though only one lost machine. An admin who names zones has said what fails, so the cluster takes three.

## Zones that join late, or are uneven

A backup is another node's disk, so a run must have a node in a second zone. It moves one there even if no core is free. That node then holds a copy of all
others: 39 of them in a test with 40 machines. So nodes follow to free cores while one zone has over two thirds of them, and a backup that has four wards more
than another gives one up. In that test the most is then 4 or fewer.

The first design refused every commit from the moment that a new zone was up. The move there could then have no save before it, and redid a node's work each
time that a small zone restarted. The simulator showed that as tasks run twice despite notice. Now that one save may commit in the zones that the run has,
but it is not called saved until its copies have reached the new one.

Processes that only keep copies would need no move at all. But their number is fixed by the record's numbering of nodes, and each starts the user's program.

## What the simulator found

- Evening out sent a node to free cores on a machine that the run already used. That left too few machines, so the node was sent back, 2,500 times. Such moves must now keep
  the run's span, and the pause after each doubles.
- A run whose machines lay in too few zones sent its last node elsewhere, which was sometimes the only one of its zone.

## Results

Real agents on one shared machine of 32 cores, at a load average of 50 to 100. One zone is silenced at 40% of a 30 s task list.

| agents | zones | the run took | |
| --- | --- | --- | --- |
| 150 | 10 | 35.8 s | right, with no roll-back |
| 60 | 3 | 39.6 s | right, with no roll-back; two of five votes were lost |

Zones don't help against losses that ignore them. Of random sets of 15 among those 150 machines, 78% would still have held both copies of some part.
