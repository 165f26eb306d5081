# A long error filled every voter's memory

**Found by** a model testing the guards. Python's error quoted a line of 40 MiB. Three such runs took the agents to 520 to 888 MiB, and every `ps --json` had 120 MiB.

**Cause.** Logs and notes were bounded, and errors were not.

**Fix.** The node's own agent keeps the first and the last 8 KiB of an error, and says how much it has left out. The agents now take 45 to 123 MiB. An agent of 0.7.0 still passes an error on whole.

**Test.** `a_long_error_keeps_its_start_and_its_end`.
