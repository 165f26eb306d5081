# Inputs lay only on reclaimable machines

Found by a model rerunning the case of a stored run whose workers are all replaced. It had passed on three builds, and failed every time on a fourth: the work was fetched, and the task list was gone.

It looked like a regression. But a run's files go to the machines that their hash picks, and the command is one of those files. With three voters and two `--no-vote` workers, about one build in ten put both copies on the workers. A store holds no inputs.

An input's machines now include one that can't be reclaimed, if one has room. So the voters' disks take a copy of all inputs. Results are placed as before.

A model testing the core then found two gaps. With zones, 3 of 40 inputs still lay only on workers: the lasting machine was second, and the turns of the zones put it back. It now comes first.
And when it left or lost its disk, no other got a copy, since the workers' copies counted. Such an input is now short of a copy, so the lasting machines are asked in turn to take one.
At first a drain waited for that, and only one was asked. A model testing clusters found that a drain then never ended beside a machine that could write no file.

**Tests:** `every_input_has_a_copy_on_a_machine_that_can_not_be_reclaimed`, now with zones, `such_a_copy_is_made_again_although_the_workers_have_enough` and `no_drain_waits_for_such_a_copy_on_a_machine_that_takes_no_files`.
