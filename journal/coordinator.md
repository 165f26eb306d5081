# The coordinator

## One rule for durability

A new leader must know of every incarnation, save number and commit that any node has acted on. I weighed reserving
numbers in blocks, with a list of which actions may go early, against holding every action behind the record that was
current when it was decided. I took the second. It costs two writes of the record for each save (now three: see [old records](old-records.md)) and one for each
recovery, and there is nothing to get wrong case by case. Changes made during a write share the next one. Only `Go`, log
lines and the end skip the wait. `Go` then needed care: see the simulator's journal.

Events only update state and running totals; decisions are taken in `poll`. So a machine's fifty deaths are one recovery
and one record, and no event looks at all nodes. A save of 1,000 nodes is at most six actions.

## A probe before the first save after a restart

A node takes its cut on hearing of a save from anyone. It can so hear of it from a peer before the order that
names its backup's new address arrives, write to the replaced backup, and acknowledge with the right node numbers. Waiting
for the reports of new copies doesn't close this, because one can be left over from an earlier order. A probe does: its
answer comes after all earlier orders. Without it, 2 of 30,000 seeds commit a save with one copy.

## Replay needs no save of its own

During a replay the commit test fails until the restarted node has caught up. Waiting for its old prefix before any round
would hold up saves in lists where nobody had heard from it. So one round is tried, and if it fails the test says
exactly which prefix to wait for. The failed round's bytes are not wasted where tiles have not changed since.

## The default interval

The only cost that the coordinator can see is how long a round takes. That overstates the cost, since tasks run on during
a save, so 20 times that keeps it under 5% even if a save stopped everything. The 2 s floor, the 10 minute ceiling (an
hour's kernel holds a round up) and the 5 s before the first save are chosen, not measured.

## A deadlock verdict rolls back first

I first thought that two quiet probes with equal sums could not be wrong, then saw that a link broken at one end breaks the
argument, and made the first verdict a roll-back. The simulator showed such verdicts in 14 of 3,000 seeds. Weighing the counts by
link removed them. The roll-back stays: it costs a true deadlock a second or two, and saves a long run from a wrong
"idle" in the real node's threads, which the simulator does not run.

## A disk that stays full

A run could go on without saves and might well finish. It would then be one crash away from losing everything since the
last save, with only a line in `status` to say so. So its node is moved, and with nowhere to go the run fails after the
stall timeout, in a state from which it resumes.

## A node without tasks needs no save

Its part of a save holds no version, only its place in the list and the log of `flow.read` values. Yet losing both copies
stopped the run. The log is what it can't make again, because owners drop a value once their readers have passed it.

I first meant to build a stand-in manifest from other nodes' logs. But the longest log may be on any node, and a made-up
manifest would fail the commit test in a later search of the disks. Every owner logs its own tiles' values and never
drops its log, and nodes deep in the tree already ask for values by their offset in a log. So the node starts with no
manifest, and asks the owners that way up to where it had walked. It is one condition in the engine. Until it has caught up
the commit test fails, as in any replay.

## Safety before room

An independent check ran a ring of two nodes on five machines and wiped one. Its node restarted on its backup's machine,
which had the most room, and every later save had both copies there. The coordinator ranked room above distance from a
backup, trusting the repair of backups to find another machine. But backups are nodes, so a run can use no more machines
than it is on. And it spread again only to machines of its first allotment. The simulator never noticed, because it excuses a stop once
both disks are hit, wherever they were. Now the span comes first, and a squeezed run spreads to any machine.

## A report of copies needs a ticket

When the simulator began to check the disks at each rise of `tasks_saved`, 7 of 100,000 seeds had a copy missing. A
node's report of an earlier copy had crossed the order to copy again to a backup that had moved. The report named the
right save and the right nodes, so it counted. The same report had always told a drain that it was safe to move the next node.
The order now carries a random ticket, and the report returns it.
