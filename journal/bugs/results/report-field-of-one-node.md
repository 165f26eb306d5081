# A report field that only one node gave was dropped

**Found by** a model testing the C client. `if (flag) ll_report(flow, "overtopped", 1)`, with a flag that a kernel had set, completed without the warning.

**Cause.** The coordinator compared the values of names that two nodes had. A name that one lacked met nothing, and only node 0's fields are published.

**Fix.** At the list's end every node sends the names of all its fields, even if there are none, and the coordinator names one that differs. A digest of the
names would have done, but could not say which. The test is `test_a_report_field_that_only_one_node_gives_fails_the_run_by_name`.
