# A damaged input was blamed on the program

**Found by** a model testing the core. One machine's copy of an input was damaged, and a script's arguments depended on it. The run failed with "the nodes walk different lists ... seed each generator", and never named the file.

**Cause.** Machines check their copies before anything is kept, but not before a failure. So did a program's own error, a kernel that failed twice and a node that kept dying hide the damage.

**Fix.** Each of those now goes through `Run::blame_program`. It kills the nodes, and holds the error back until their machines have checked their copies, as they do whenever a process ends. A damaged copy's error takes its place.
A round of vouching would have spared the kills, but a node that has failed answers nothing.

**Tests.** `a_damaged_copy_is_named_in_place_of_the_mistake_that_came_of_it`, and `a_program_is_blamed_once_its_machines_have_found_no_damage_or_can_not_say`.

**Cost.** On a cluster, a script or a program with inputs fails later by the time that it takes to hash them, and by a minute at most.
