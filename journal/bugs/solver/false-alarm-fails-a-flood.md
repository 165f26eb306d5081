# A false alarm failed a flood

**Who found it.** A model reviewing the design. Another reproduced it with expired S3 keys.

**How it showed.** A machine was late, and never lost. Its understudy could not read the terrain, which the other nodes no longer needed. The run stalled and failed.

**Cause.** The agent serves inputs to all of a run's processes at one socket, and reported any trouble in the name of them all.

**Fix.** The report goes in the name of the node that asked, which the socket's peer shows. An understudy that lacks an input or fails is dismissed.

**Tests.** `an_understudy_that_lacks_its_input_does_not_stop_the_nodes_beside_it`, and two new cases in `all_understudies_go_if_one_is_in_trouble_or_their_machine_drains`.
