# A notice gave the store up after four seconds

**Found by** a model testing copies. All machines got notice while the store was away for 8 s. The agents left after 4 s of their 25, and about 510 saved tasks were lost.

**Cause.** Machines on notice went by the commands' rule, which gives up after four failures.

**Fix.** A machine on notice stays for as long as work is owed to a store. Meanwhile the upload is tried every half second.

**Cost.** While some run owes work to a store that is broken for good, each machine that has to do with it uses its whole notice. `rm --force` ends that.

**Test.** `a_notice_waits_for_a_store_that_is_away`.
