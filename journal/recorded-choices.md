# A choice is in the record before any node has it

**Problem.** `flow.choose` was an ordinary task and a read, so a choice lasted only once a save had it. A node that was killed before that ran the task again, with its new proposal, while the others kept the first value.
Three tiles with the same tasks then held different sums, with exit code 0, and `verify` passed.

| option | outcome |
| --- | --- |
| Compare the value, and fail on a difference | It ends the wrong answer, but a plain kill fails a sound program |
| Compare it, and roll all nodes back | Not built. The run would choose again, though the manual says that a restart gets the recorded value. Lines and ready files of the first choice would be out already |
| Ask the other nodes for their logs of reads | Not built. The value may be on its way to a paused node, and a resume has no other nodes |
| **The task asks the coordinator, which answers once its record has the value** | Chosen for `choose` |
| The same for every `propose` | Not built. An ensemble asks one such question in each round, so it would stand still whenever the registry is down. Running on without it is a promise |
| Ask only when the proposal differs from the last one | Not built. A first process that did not ask leaves no trace, so its successor's other proposal would be accepted |

So there are two kinds. `choose` takes any argument. `propose` takes only what is the same in all of a node's processes between two resumes, and its value now enters the hash that nodes compare. A program that breaks that rule fails, and gives no wrong result.

**A wrong guess.** I took such a proposal to be safe across resumes, since a reader cuts before it uses what the owner has sent after its own cut. A model testing the core showed otherwise. While node 0 replays, a save can have the others' reads and lack its task, and a resume
with other workers then proposes anew. [That save no longer commits](bugs/saves/a-save-lacked-a-proposal-that-others-had-read.md).

A choice is known by its position and the hash of the list before it, so another list makes its own. It leaves the record once every node's saved walk is beyond its read. A run that is resumed with neither saves nor exports forgets its choices, as it does its software.

**What it costs.** One write of the record for each `choose`. A flood makes one or two when it starts. A flood with `--gpu` makes one for each stretch, since its node may move to a machine without a card, so it waits while the registry is down.
With `--save-every never` the record keeps 24 bytes for each choice.
