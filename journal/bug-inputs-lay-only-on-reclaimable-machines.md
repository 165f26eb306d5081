# Inputs lay only on reclaimable machines

Found by a model rerunning the case of a stored run whose workers are all replaced. It had passed on three builds, and failed every time on a fourth: the work was fetched, and the task list was gone.

It looked like a regression. But a run's files go to the machines that their hash picks, and the command is one of those files. With three voters and two `--no-vote` workers, about one build in ten put both copies on the workers. A store holds no inputs.

An input's machines now include one that can't be reclaimed, if one has room. So the voters' disks take a copy of all inputs. Results are placed as before.

**Test:** `every_input_has_a_copy_on_a_machine_that_can_not_be_reclaimed`.
