# A time limit missed what a program does after its flow

**Found by** a model testing the core, with a C program that sleeps after `ll_close`. On nodes, `--time-limit 2` never stopped it.

**Cause.** The limit was lifted once all tasks were done, so that a run could still gather its results. That dated from when a node never returned from its flow. Now it returns, and
delivers when the program exits, which may be never.

**Fix.** The limit holds until every node has delivered. The cost: a run that reaches its limit while its nodes write their parts is stopped too, and resumes from its last save.
Telling the two apart would take another report, for a few seconds' grace that the docs never promised.

**Test.** `a_time_limit_stops_a_program_that_goes_on_after_its_flow_but_not_the_gathering_of_results`, which failed before.
