# A resume on fewer stand-in machines crashed

**Found by** a model testing the core. It stopped a run of `--machines 3`, removed the last machine's folder, and resumed with the default of one. The launcher panicked. A second try went on.

**Cause.** The launcher makes a host for each machine that is asked for or has a folder. The record still named the third, so the coordinator gave it up and ordered its node killed,
and that order indexed the hosts.

**Fix.** An order for a machine without a host is dropped, as a cluster's leader drops one for a machine without a session.

**Test.** `a_run_resumes_on_fewer_machines_when_the_last_ones_disk_is_gone`, which panicked before.
