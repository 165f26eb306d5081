# A drain made a machine miss its notice

**Who found it.** A model reviewing the design. Another reproduced it.

**How it showed.** A machine got SIGTERM and then `drain`, during a long kernel. Its node stayed until the machine went, and all nodes rolled back.

**Cause.** `Hosts::drain` overwrote the time until which nodes may wait for a last save.

**Fix.** The earlier of the two times holds.

**Test.** `a_drain_does_not_put_off_the_move_from_a_machine_on_notice`.
