# Upgrading a machine at a time

**Problem.** Up to 0.6.1 an upgrade stopped every machine, and failed every flood that was queued or running. TLS named the exact release, one version covered all frames, and `check_release`
refused a flood of any other. A flood of 72 hours and forty users leave no moment at which that costs nothing.

What counts is what 0.7.0 must have so that a release which is not written yet can work beside it. [The manual](../docs/deploying.md#upgrading-a-cluster) says what goes on, and
[wire's README](../crates/wire/README.md#how-messages-may-change) what that release must do.

## One number, used three ways

| | protocol | why not the other two |
| --- | --- | --- |
| a link | the newest that both ends speak, by ALPN | A dialer doesn't know the cluster's yet. ALPN costs no round trip, and 0.6.1 already falls back to a name under which it hears why it is refused |
| a run | fixed at submission | Its nodes are one old executable, on agents of both releases. The copier of a stopped run's save is each agent's *own* executable, so nodes of two builds do meet. They speak the run's protocol too |
| the registry | the newest that all machines speak | An old voter drops a field that it doesn't know at its next snapshot, and then has another state than the others |

The plan gave the link between agent and node a version of its own, and said that nodes need none among themselves. The copier shows that they do. A second series of numbers would have needed a second set of marks on the same types,
since orders and reports cross both links.

A handshake between agent and node was the first idea. It lets a node choose the newest, and then send a report that its agent can't pass to an old leader. With the run's protocol in the first frame, no byte is added.

## Postcard stays

The plan was to encode messages with names, as the registry stores them. That was weighed and not built.

| | names | postcard, with marks on new fields |
| --- | --- | --- |
| a new field | needs a default | needs a default and a mark |
| an old reader | drops it without knowing, also when it only passes the message on | never gets it. The writer knows |
| a new variant | must be held back by hand | the same, and fails to encode if it is not |
| today's cost | every status, hash and snapshot grows, and each frame's limit needs another look | no byte of a frame's body changes |

Postcard's danger is a change that still decodes, as other values. So [a test](../crates/shapes) writes out the shape of every message in each protocol, and compares that with the released one.
Samples of bytes would miss a new variant, and a field inside an empty list.

## The cluster moves on by itself

A command for that would let an admin go back after the last machine, and would be one more step to forget. A cluster that stays on an old protocol unnoticed refuses the upgrade after. To keep the way back open, keep one machine old.

Three guards hold. The leader passes each edit through the cluster's protocol, which strips newer fields. It refuses an agent that is too old or too new. And the edit that adopts a protocol can't be decoded by a build that lacks it,
so an old voter that starts by mistake applies nothing past it, even before it has heard the refusal.

## Scripts

| option | result |
| --- | --- |
| ship the module with each run | Not built. It adds some sixty files and the native library to every submission, and makes the submitter's C library matter. It also leaves out NumPy, which an upgrade may change and the coordinator compares |
| each agent notes its Python in its folder, for the next release | Built, and dropped. A machine that is lost during the upgrade comes back without the note, and runs the new module beside the old |
| the registry has each agent's Python, and a run keeps those of its submission | Chosen. A new machine finds the old environment at the same path, and nothing is copied |

Where the old environment is gone, the new module follows the run's [edition](editions.md), and refuses what it would compute otherwise. That is as sound as the next release's list of what has changed.

Two things were wrong for a mixed cluster, and were found by reading. A queued run got the *leader's* edition, and a store's claim the leader's release. Both now come from the run.

## The tests' second build

CI has no time to compile twice. `next_release.rs` links the same crates, claims another release and protocol, and solves other floods. The command refuses its frames, so a wrong choice of protocol fails the test.
`Build::claim` is there only for that. Patching the executable's bytes would have needed no such function, but can't change the solver.

That stand-in can't have another field in a message. `checker/next-release.sh` makes sources that have: five fields, a variant, a gravity of 9.7 and an edition.

## Two separate builds

Six agents on one computer were upgraded from 0.7.0 to that 0.8.0, each build with its own Python. A flood with a store, a task list and a script were running, and a flood was queued. The new command submitted one flood on the way,
and a flood and a script afterwards. Each `submit` waited and fetched. In the first three rows, the fourth machine was killed and came back with an empty disk. Each row ran once, on a crowded host.

| how agents stopped | the whole upgrade | recoveries of the running flood | runs that their own release verified |
| --- | --- | --- | --- |
| SIGTERM | 8.5 s, of which 3 were the loss | 0 | 7 of 7 |
| drain, SIGTERM, undrain | 16 s | 0 | 7 of 7 |
| SIGKILL, and the script had `--requirements` | 11 s | 4 | 7 of 7 |
| SIGTERM to all at once | 4.3 s | 1 | 7 of 7 |
| SIGTERM, with two machines | 4.0 s | 2 | 7 of 7 |

The running flood's map had the same bytes in all five, and in a plain run of 0.7.0. One scenario gave two maps, by the command that had submitted it. An old agent was refused afterwards.

With the new module installed over the old, a plain script went on from its saves and passed `verify --recompute` under the old one. A script that called the solver failed with the edition's refusal, and kept its saves.

One 0.7.0 agent among those of 0.6.1 only said that the registry had no leader. Its own answer to its search hid the others' refusals, which it now names.

## What doesn't roll

- The step from 0.6.1. Its agents and commands are refused with both releases' numbers, and its data opens as before.
- A script that calls a changed solver, on a machine without the old environment. It fails, and keeps its saves.
- A stopped flood, once its protocol is dropped. Only queued and running runs hold such an upgrade back.
- No test holds the shapes of what is written by hand or as JSON: tiles' headers, a record's packed roster, stores' manifests and packing lists. For those there is only the rule.
