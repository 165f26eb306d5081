# Children outlived a supervisor that was killed

A known issue. When a supervisor got SIGKILL, the kernel killed its program's process group, but a child with a session of its own fell to `init` and outlived the run.

| option | outcome |
| --- | --- |
| Make the agent a subreaper | It could not tell strays from its other children, which Tokio waits for |
| A second supervisor above the first | One more process for each node |
| Mark children by a variable or a descriptor | `env -i` and `closefrom` lose it |
| **Mark them by a resource limit** | chosen. Linux ignores `RLIMIT_LOCKS`, and every child inherits it |

**Fix.** Each start of a program gets a random number as that limit. A supervisor says when it has killed all descendants. If it ends without saying so, its host searches `/proc` for the
number before it reports the node's death. See crates/host/src/strays.rs.

**Test.** `a_child_outside_the_programs_group_ends_even_if_the_supervisor_is_killed`, which also holds that other nodes' children live on.

**Supervisor and host together.** Then nobody was left to search, and the next host did not know the number. Storing it in the node's folder would lose it to `--fresh`, and cost a search for each
node. So the upper 41 bits now come from the path and inode of the folder that the host has locked, and the rest count its starts. Whoever next takes that lock searches once.
`a_child_outside_the_programs_group_ends_even_if_supervisor_and_launcher_are_killed_together` failed before. An agent has a test of its own in crates/cli/tests/standing/hosting.rs.

**What stays.** Such children live until that next start. A hard limit on file locks leaves no room for the mark.
