# Agents that are starved of cores

Hundreds of agents on a few cores lost their leader again and again, and healthy ones were given up. To show it, we confined real agents and their nodes to two cores, which other work used too.

| 200 agents, and a run of 200 busy nodes | leaders in about 200 s | healthy machines given up |
| --- | --- | --- |
| before | 20 | none, since no leader lasted |
| with the first two changes | 7 | 180 |
| with all three | 2 | 0 |

1. **One slow round is no reason to step down.** openraft fails a read, and refuses a write, once the majority is 1.2 s late. The leader took either for the end of its reign. Both are now repeated while it leads.
2. **Raft has a thread of its own.** It no longer queues behind sessions, handshakes and the leader's lock.
3. **Time-outs stretch with starvation,** up to 16 times. That covers dials, calls, elections and a machine's silence. An agent tells the leader its own factor.

| how to measure starvation | outcome |
| --- | --- |
| How late a timer fires | Under 11 ms in a sleeping process, while the leader waited 60 ms for every turn. The scheduler favours sleepers |
| Double the time-outs after each false alarm | A partition or a pause would slow the next real recovery |
| The load average | It knows nothing of affinity or of a cgroup's quota |
| **The kernel's count of the main thread's waits for a core** | chosen. Up to a mean of 15 ms a turn, nothing changes |

A queue of over 200 runs on 150 agents, once let go, cost four more leaders in 20 s before, and none after. Four healthy agents were still given up for a while.

The first try told openraft at every look whether it may hold an election. That call wakes it, which caused the next look, so every agent spun.

**Costs.** An agent has one more thread. A starved cluster takes up to a minute to notice a real loss. A leader that is cut off steps down after 4 s, where a request used to end it after 1.2 s.

**What stays.** At this load the leader gets 3% of a core, and `ps` may run out of patience. 1,000 agents were not tried.

**What stays.** An agent can say that it is starved only when it gets a turn. Until then the leader hears just what it would from a machine that hangs, which it must replace. So the first long wait
can still cost a healthy machine, and a command's patience can end. `known_issue_agents_that_get_no_core_for_a_while_are_waited_for` pauses agents to show both.
