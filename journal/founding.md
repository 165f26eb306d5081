# Founding a cluster on emptied disks

Partly superseded by [founding-is-an-act](founding-is-an-act.md): `--found` now works once for a folder.

## The problem

Twelve agents were stopped, emptied and started again with no barrier between machines, and all looked for a leader for ever.
A race in the script was suspected. So a harness started, killed, emptied and restarted three or five agents on loopback, in random
orders with pauses of up to 3 s. Each row is 20 seeds, and a cluster had 45 s to be whole.

| history | 0.3.0 | now |
| --- | --- | --- |
| Kills and restarts while the cluster comes up | all up | all up |
| The same, with one disk emptied | all up | all up |
| One machine of a whole cluster emptied | all up | all up |
| All emptied, and none restarted while an old majority lives | **6 hang**, with every disk empty | all up |
| All emptied, in any order | **8 hang** with every disk empty, and 7 wait with some disk that knows the old cluster | 6 wait, and a log says why |
| The founder emptied, while the agents of its `--join` have no vote | **18 found a second cluster** beside the first | all rejoin |

## Three causes

1. The founder asked once. If an old agent was still there to say that it knew a cluster, it never asked again.
2. An empty member joins the first group that calls it, in memory, and an old voter calls for votes until it is killed. The
   new agents then told the founder of a group that was on no disk, and would have refused a new one. That claim now lapses after 10 s with no call.
3. The founder asked its seeds' members of the registry, and those are empty on machines that have never voted. It now asks the agents too.
   Only the real leader's next call had kept it from founding, if that came first.

## What stays

An emptied agent that starts while the old leader lives joins the old cluster, and rightly. If the rest are emptied afterwards, that is
a cluster which has lost its voters' disks. It could found anew once all the voters that it remembers answer with empty disks. But take a second history: the agent is cut off, the vote moves to a machine that it has never heard of, that one confirms
submissions and is cut off in turn, and the old voter is emptied. Both agents have the same disks and hear the same answers in either history. So any rule that founds anew in the first also does in the second, where it
hides confirmed runs and gives their numbers out again. A stall is better, so it waits, and it and the founder say what to do.

Their advice was first to empty every agent's folder, which is just what such an admin had done. It now says to stop all agents first, and
`the_logs_advice_leads_out_of_emptying_one_agent_after_the_other` follows it.
