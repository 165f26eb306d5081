# Agents, the leader and the launcher

## What `run` shares with a standing cluster

The plan was for `run` to start real agents and a registry of one. It uses the same hosts and the same coordinator, but joins
them with channels in one process, and keeps the coordinator's record in a file, or nowhere without `--state`. A registry of
one member replicates nothing, and a restarted sole voter must listen for a second before it leads. We did not build the
other way, but the standing cluster shows its cost: an empty list on 8 nodes took 0.21 s there from submission to end, and
0.04 to 0.05 s under `run`, both at a load average of 120.

## No node outlives its parent

The kernel's death signal follows the *thread* that forked, not the process. A pool thread that retires would kill its
children, so each machine has one thread that does nothing but fork. A node also inherits a lock on its own folder. Its
successor takes that lock first, so it waits for the old process's death even when another launcher or agent started that one.

We expected `fork` from a process with 2,000 descriptors to need replacing by a hand-made `vfork`. It didn't: 1,000 nodes on
20 stand-in machines start, run a task each and stop in 2.9 s (2.9 to 3.4, three runs, load 80). One forking thread instead
of 20 took 5.4 s against 4.1 s (one run each, load 120).

## What counts as silence

For a node we considered a probe with a time-out. But a node can be slow to answer for honest reasons, such as a crowded
machine or a long import, and a false alarm costs a recovery. So the agent asks the kernel twice a second whether the
process is stopped, and only that counts quickly. With 1,000 nodes computing on 32 cores for 37 s, at a load average of 300,
there was no recovery. Idle, they and the launcher take 0.18 of a core. At first nothing else counted at all, so a node frozen
behind a wrapper script would have hung its run. Now a quiet node is also asked a question, and has 12 time-outs to answer.

For a machine, the leader counts its own 250 ms ticks since the last frame. A paused leader counts none. Heartbeats have no
thread of their own. Instead nodes are hosted on a second runtime, so that file work on a slow disk holds none of the threads
that send them. An agent whose leader is quiet looks for another *while* it keeps the session, and switches only if one
answers, so that end needs no time-out to tune.

## The leader keeps as little as it can

The registry holds machines, runs and each coordinator's record. Who holds which file, which nodes are alive and what they last
reported all come from the agents' rolls. So there is no resending and no state to repair: on any failed commit the leader
ends its reign, and whoever leads next starts from new rolls. Each change carries its reign's number, because one member
can lose and regain the lead while an old proposal is still under way.

Deleting a file races with a submission that names it. The file store first settled that by age, with modification times.
Now the leader pins a file and then has two machines confirm it, on the same ordered sessions that carry deletions, and no
clock is involved.

## 150 agents and 600 nodes on one machine

One run of 240,000 sleeping tasks of 0.1 s in a ring, saving every 2 s, at a load average of about 100. The result was right.

| what | figure |
| --- | --- |
| from `submit` to confirmed; to running, with the program fetched by 150 agents | 0.36 s; 5.1 s |
| from freezing an agent and its nodes to running without them | 4.5 s |
| from killing the leader's agent to running without its nodes | 6.6 s: 2.2 to elect, 4.3 of silence |
| tasks redone, for both losses | 48 counted |
| the second leader's load | 1 commit of 25 KB and 4,500 messages a second |

Nearly all of those messages are nodes' statuses, about one to a frame. We had assumed that they would batch by themselves.

So in a run of over 50 nodes, the agent now keeps only each node's newest status, and sends them together after 2 ms for
each of the run's nodes, or 1 s at most. A probe's answer, an unreachable peer and a real change in the replay budget go at
once, and any other report takes its node's status along. Slowing the nodes' own reports would have been one line, but
would have delayed those too.

One such ring on 30 agents of 20 nodes, both builds at the same time, at a load average of over 100. Both were right.

| | frames a second | messages a second | `run_seconds` | saves |
| --- | --- | --- | --- | --- |
| every status sent | 5,143 | 6,228 | 20.84 | 10 |
| thinned | 394 | 2,019 | 20.81 | 10 |

Messages still grow with nodes: each has a status a second, and its own reports for every save. Many small runs are not
thinned at all.

## Mistakes

- The state folder had `logs` and `scratch` at its top, and a run deleted them. With `--state .` those could be the user's.
  All of it is now in one folder with our name.
- `rm` left programs on machines that had fetched them for a run, since the leader heard of such copies only every 30 s. A
  test that waits for empty disks found it.
- A lost node went to the machine with the fewest of *its own run's* nodes, even if other runs filled it and another machine
  was idle. The leader now tells each coordinator where there is room.
- A new leader could start a queued run on the first machine that dialled it, with every backup on that machine.
