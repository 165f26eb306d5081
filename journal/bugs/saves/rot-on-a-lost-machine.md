# Rot on a machine that was then lost reached results and early exports

**Found by** models testing the core and the cluster, as what [two earlier fixes](rot-outlives-its-machine.md) had left. 0.4.0 has all of it. The last two rows come from reading the code.

| how it showed | cause | fix |
| --- | --- | --- |
| A bit flips in one machine's copy of an input, and the machine is lost or its agent restarts before the next save. The run is complete and wrong | Only its nodes replayed, and their peers kept what they had sent | If no word can come from a replaced process's machine, all nodes roll back. The record says whether a word is awaited, so a new leader does the same |
| Another machine exports what came of the rot. The file is ready and wrong, and stays through a roll-back or a `cancel`. The complete run can't be fetched, or its resume is refused | Only the exporter's machine was checked | A part is kept only after a round in which every machine has checked. So the refusal to resume is gone |
| A save could commit with rot in it | A reader could take its cut after using what an owner computed after its own cut, and so after its machine's check | The first `Have` after a cut follows a `Progress`, which makes the reader cut |
| A finished node could make a first value again, from rot, for a reader | Its last check was at its own end | One more round after the last task |

**Tests.** `rot_on_a_machine_that_is_lost_before_the_next_save_is_not_replayed_from`, `no_early_export_has_another_machines_rot_in_it_and_the_run_resumes`, `rot_that_nobody_finds_reaches_no_early_export`,
`a_cut_has_no_task_whose_input_was_written_after_its_owners_cut`, and the stories in crates/coordinator/tests/stories/inputs.rs. The simulator has no inputs, but 25,000 of its seeds passed with the new
roll-backs and the last round switched on.

| option | outcome |
| --- | --- |
| Take wrong parts back | Failed twice. It also can't recall a ready file that has been fetched |
| Label each part with the save that it follows, and void the labels at a roll-back | Dropped on paper: an old record forgets what was void, and ready files would still be wrong for a while |
| Keep replay, and compare the replayed versions with what the peers had received | Dropped on paper. Each reader would keep a checksum for every transfer since the last save, and no save could commit until all were compared |
| **Keep nothing until all have vouched, and roll back without a word** | chosen |

**Cost.** For a flood, a script or a program with inputs, a cluster's lost machine now costs all nodes their work since the last save. [On 8 nodes](../../replay-cost.md) a roll-back added 1.0 to 2.7 s where a replay added 0.2 to 1.4 s, and redid six to twelve times
as many tasks. It was not measured again. A crash of a node, a move and a drain still replay, and so does `run`. Each batch of early parts, and the end of a run, has every machine read its inputs once more. A model testing this measured one run each, on a busy machine: with 500 MB of inputs the agents' processor time went from 21 to 50 s, and with 1.6 GB the tasks saved after 71 s fell from 1,674 to 1,211 of 2,630. While a machine is silent, no file becomes ready.

**What stays.** A task list still replays, as the walk's hash covers its input. So does any program but a Python script that has no inputs: a fault in its own code, on a machine that is then lost, is as unseen as one in a shared library or in memory. Rot that comes and goes between two checks is not seen.
