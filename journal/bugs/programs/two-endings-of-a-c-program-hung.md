# Two endings of a C program hung

Found by a model testing the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A kernel called `exit`, and an exit handler `ll_close`. Nodes hung. Sequentially, with code 0, half of the list passed for the run | The flow was closed from inside its own task, and waited for that | `ll_close` refuses there, so the exit goes on and fails the run |
| `main` ended in `pthread_exit` after `ll_close`, and the run stood at 100% | Such a program exits with its last thread, and the node's threads never end | The main thread then waits until only those are left, and exits |

**Tests:** `test_a_kernel_that_exits_fails_the_run_even_if_a_handler_closes_the_flow` and `test_a_program_may_end_with_its_last_thread`.
