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

## The leader's load, measured again

By that design 600 nodes that save every 2 s should send 1,200 messages a second. `bench/run.py leader` counted 2,556 early
in a run, and 3,127 after half a minute in another. **The thinning wore off.** An acknowledgement took its node's status
along, so a save could empty what was held while the timer was still set. The next status set a second timer, and each timer
that fired made room for its own successor. The 2,019 in the table above was the same fault, and we had not questioned it.

A profile showed the cost to be in frames: half of it is in the kernel, waking threads, and the coordinator takes 1%. So:

- A machine has one timer, for all of its runs. It fires just inside two heartbeats, so that its frame replaces one.
- The hold follows from the cluster's cores, not the run's nodes. Fifty narrow runs had been the worst case by far.
- A save's acknowledgements wait for the last one on their machine, which delays no commit. Marks wait too.

Four nodes a machine, a second's worth, before and after. Each is one run, at load averages of 30 to 80, so the counts are
firmer than the CPU times. The leader's cores include 0.004 for hosting its own nodes.

| runs x nodes | frames in | messages in | kB in | kB committed | the leader's cores |
| --- | --- | --- | --- | --- | --- |
| 1 x 100 | 402, 127 | 902, 540 | 76, 41 | 4.4, 4.4 | 0.034, 0.021 |
| 1 x 600 | 1,241, 405 | 3,127, 1,245 | 258, 96 | 27, 27 | 0.073, 0.043 |
| 1 x 1,000 | 2,188, 674 | 5,058, 2,082 | 426, 158 | 45, 45 | 0.110, 0.062 |
| 50 x 12 | 6,137, 591 | 6,187, 1,241 | 594, 95 | 28, 28 | 0.303, 0.157 |

A probe after each commit came later, and its answers are gathered in the same way. It adds a third record to each save.
Before it, frames grew with machines and saves: 2.7 a second for each machine here, of which 2 are heartbeats' due. The messages
inside them still grow with nodes. Summing statuses in the agent would end that, but `ps`, the page, the deadlock test and
the search for a straggler all want each node's own, and the gain would be a small part of 0.06 cores.

We also left the record alone. It is 44 bytes a node and was then committed twice a save, which for 1,000 nodes at the shortest
default interval is 45 kB a second, and its encoding was not among the profile's first 20 entries. The commit changes every
node's row anyway, so writing differences would only halve it. Fifty narrow runs cost more than one wide one by their
number of commits and orders, not their size.

One square turned up, with 300 runs of 2 nodes. Each second every run summed every other run's share, which was 16% of the
leader's profile. With the sums kept it is 9%, for runs times machines. The leader's total, 0.11 to 0.15 cores, moved by less
than the noise.

## Machines that are half alive

The independent check found three faults under which a machine's heartbeats went on while runs hung or failed there.

- **Its agent's port is blocked.** Nobody could pull its parts, and the collection retried for ever. We could have had it
  push them, but new runs would still land there and pay the time-outs each time. So the leader dials a machine whose files
  can't be had, and refuses its session until a dial succeeds. That makes it a lost machine, for which all else exists.
  If the leader alone can reach it, a collection gives up after the stall timeout and the node moves. That path has no test.
- **The same, on the leader.** Raft needs only its outgoing connections, so it kept the lead and declared all others lost.
  Now a leader steps down if the voters answer it while all agents have been quiet for 3 s.
- **Its folder is emptied.** The agent stops when the file with which it probes its disk is gone. A missing copy of an
  input counts against the machine, and no longer fails the run. A program with no input that restarts there in the
  seconds before the agent stops can still use up its three tries.

Trying the last showed a fault in the coordinator. A restarted node reports each version that is gone, each report was a
strike, and nine in one batch failed a healthy run at its first recovery.

## Mistakes

- The state folder had `logs` and `scratch` at its top, and a run deleted them. With `--state .` those could be the user's.
  All of it is now in one folder with our name.
- `rm` left programs on machines that had fetched them for a run, since the leader heard of such copies only every 30 s. A
  test that waits for empty disks found it.
- A lost node went to the machine with the fewest of *its own run's* nodes, even if other runs filled it and another machine
  was idle. The leader now tells each coordinator where there is room.
- A killed `submit` left its compiled list in the temporary space, as did an interrupted `plan` or `verify`. The checker kills
  three submissions in ten, and had left 741 folders. A nameless file would have cured `submit` alone, as `verify` needs a
  folder. So each command locks its folder, and sweeps the user's unlocked ones.
- A new leader could start a queued run on the first machine that dialled it, with every backup on that machine.
