# Saves during a replay

## The problem

With one machine of 30 falling silent every 3 s, a 40 s run never ended. No save committed after the first loss, so each replay was longer than the last, and some node was always replaying.

Two things stood in the way. The coordinator put saves off until a lost node had caught up. And a save before then would have failed the commit test: owners had heard more progress
from the lost node than its new cut held, so their parts lacked the versions in between.

## Options

| option | |
| --- | --- |
| Let the replay catch up first, and make it faster | Helps, but any rate of losses above the replay's speed still starves saves |
| Commit the healthy nodes' parts, and keep the lost node's old one | Every search, repair and deletion would have to follow a save across several numbers |
| Make the kept versions owed again | Reuses the path for owed versions. But those count against the walk's window, and can't be dropped when memory is short |
| **Put the kept versions into the cut** | Chosen. Only the cut changes |

The owners already hold those versions, since the replay needs them. An owner now remembers a reader's progress since their link last broke, beside the furthest that it has ever heard.
If it has dropped nothing since the last commit, its cut reports the lower figure, and includes every kept version beyond it. Otherwise it reports the higher, as before.

The commit test is unchanged, and still guards each case that this doesn't cover. One remains in ordinary runs: a node that had handed a tile over must redo that task before a save commits.
With the kept versions left out of the cut, 162 of 10,000 simulated seeds commit a save that lacks something, so the simulator reaches this path.

## When to save

A save needs every node, and a silent machine takes 2 s or more to give up. With a loss every 3 s, that leaves under a second in which a save can commit, which a timer mostly misses.
So from the second loss on, a save begins as soon as all nodes run. That has [since been limited](losses-on-slow-links.md) to replays that are long for the time between losses. A single loss still puts saves off, because a save would slow the one node that all wait for.

A restarted node used to give its borrowed workers back at the first commit, which implied that it had caught up. It is now told how far it had got.

## Results

Thirty real agents on one shared machine of 32 cores, whose load average was 100 to 550. The first row is one run, at a load of 60 to 80.

| | a run that takes 40 s without faults | longest without a save |
| --- | --- | --- |
| before | not ended after 70 s | |
| after, five seeds | 56 to 77 s, with 10 to 22 machines lost | 7 to 10 s |

The two changes were not measured apart.

## What is left

- No save commits while a silent machine has yet to be given up, or while a node restores.
- If a node's backup falls silent before that node's loss has been noticed and its part copied again, two copies are not enough.
- A replay still runs on one machine, at the pace of the original work.
