# An orderly shutdown leaves three voters (open)

**Found by** a model testing the operator's tools. Five voters got notice 1 s apart. Four came back, and still waited after 60 s. After a hard cut they go on in 11 s.

**Cause.** Each notice moves votes. The last three machines have them in the end, and after a reboot three voters need all three.

**Why it is open.** At the third notice, the leader can't tell a shutdown from three machines that are reclaimed for good. These rules were worked through, and none was built:

| rule | what it breaks |
| --- | --- |
| A notice never lowers the number of voters | Three of five that go for good take the registry with them, which it survives today |
| It lowers it only when the majority would go | The third notice does just that, so the shutdown ends the same. Meanwhile three of five survive no crash |
| It waits some seconds for more notices | It helps only if they are that close, and slows each step of a rolling upgrade |

No work is lost. The waiting agents name the missing one, and `--trust-disk` ends the wait.

**Test.** `an_orderly_shutdown_leaves_four_of_five_waiting.py`, which is expected to fail.
