# A C program's threads held up its node

Found by a model testing the clients. Both programs ended well alone, and stood at 100% on nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| A helper thread waited in `fgets` | `fflush(NULL)` takes the lock of every stream | Only streams with something to write are flushed |
| The flow ran on a thread, and `main` ended in `pthread_exit` | Only the main thread's end was watched | That of the flow's thread is, whichever it is |

`fcloseall` would have skipped the lock too. But it takes the buffers from streams that a late recipe may still be reading.

**Test:** `test_a_programs_threads_hold_up_no_node`.
