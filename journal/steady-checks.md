# Making the checks steady

The checks failed now and then, in a different test each time. To find the causes, we ran the 549 tests of the command, `blobs` and `node-io` once with 60 ms
added to every sync, on 32 cores with a load of about 40. Three failed, and two of those were the product's fault.

| test | cause | at fault |
| --- | --- | --- |
| `proof::machines_that_fall_silent_while_they_leave…` | Resumed nodes computed while they should have been paused, and redid that work after a move | the product |
| `reshard`'s `so_does_it_by_a_reshard…` | A reshard during the first save took that save's old shares back | the product |
| `founding::a_sole_voter_in_doubt_leads…` | The founder was killed before it had stored its cluster's id. It then waited as a founder does, with another message | the test |

`StandIn::founded` now waits for that file, which covers the other tests that kill a new cluster at once.

## The load

The suite also starved itself. It ran 32 Rust tests, 4 Python tests and 8 fault tests at once, most with several agents, and one of them with up to 1,000 nodes.
An agent that gets no core for a few seconds is rightly called lost, and a test that counts recoveries or copies then fails. We saw that twice at loads of 450 and more:
two recoveries for one in `scale.rs`, and four copies for three in `chunks.rs`. We did not trace those two further. We first gave both a long silence, but a model that checked the change called that looser, so they are as they were.

| option | outcome |
| --- | --- |
| Retry failed tests | No. Two of the three failures above were real bugs |
| A long silence in every test | No. Most tests wait for a loss, and the default would go untested |
| Fewer tests at once | Taken. Rust's run 20 at a time and alone, and a test with hundreds of nodes has the whole machine |
| A smaller command | Taken, in CI. Without line tables it has 80 MB instead of about 270, and every agent hashes, copies and syncs it |

## A false process id

One full run hung in `test_a_node_whose_script_has_ended_still_gives_first_values_to_a_restarted_one`. Its kernel marked the reading node by `os.getpid()`.
But a kernel's trial for hidden state falsifies that number by one, and the two nodes had consecutive ids. So both took themselves for the reader, and waited for each other.
The test now reads `/proc/self`.

## A number that was given out again

`test_a_process_pool_neither_outlives_its_node_nor_blocks_the_next` once found a worker alive after its run, at a load of 250. The workers' numbers showed that the machine went through all 32,768 in about the ten seconds that the run took.
So the number had probably passed to another process, though we could not look. The test now compares the time of start too.

## A set-up that still takes several tries

`test_a_machine_is_lost_during_a_save` freezes a backup, and needs the next save to start. None does if the backup was frozen with a probe unanswered, so the test then wakes it and freezes it again. What it asserts is tried once.
The other order has a story of its own, `a_backup_that_freezes_with_a_probe_unanswered_holds_up_saves_only_until_it_is_lost`.

We tried to force the order by holding all kernels at a lock until everything was saved, and freezing then. That never comes: a save waits for the tasks that are running. Nor can a view tell a save that is held so from one that is about to commit.
