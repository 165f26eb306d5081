# The Python of a machine without cores failed every resume

**Found by** a model testing a cluster as its operator. A head node with `--cores 0` had only the system's Python. Once a drain had put a copy of a script's save there, every resume failed because that Python's
environment differed. So did a run whose workers were all down for a while. 0.4.0 has it too.

**Cause.** The coordinator compared the software of every process as soon as it was spawned. That came before the exit for which [the copier stands in](copy-on-a-machine-without-python.md).

**Fix.** A machine without cores runs no task, so its software is not compared, just as in a repair.

**Test.** `a_script_whose_save_is_only_on_machines_without_cores_is_resumed_whatever_their_python`, which failed before.

**Not changed.** If the script does start there, its folder is marked with that Python. Should the machine get cores and another Python before the next save deletes the folder, a node that starts in it is refused.
