# Runs waited for their stores for ever

Models testing stores, buckets and partitions found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One piece that always gave 500 was fetched without end | Any error meant "the store is away" | A piece that fails while its manifest is in sight is *unreadable*. After four tries the save before it is used, or else the run fails at its stall timeout. It never starts from zero for a read error | `a_piece_that_can_not_be_read_fails_the_run_and_is_kept` |
| One full disk blocked a fetch | Each try chose the same machines | Machines that have failed are left out, and the stall timeout ends the tries. Uploads turn to the backup's machine likewise | `a_machine_that_can_not_fetch_is_left_out` |
| A run that lost a pair stayed queued | To fetch it gave up its place, and the queue wanted room for all of its nodes | It keeps its place | `a_run_that_fetches_again_needs_no_room_for_all_of_its_nodes` |
| A run with a whole save waited for its store | It tried its own disks only if a machine came up between two failures | It also does so after the first | `a_run_whose_disks_have_its_save_again_does_not_wait_for_its_store` |
| Nothing was stored at 24 Mbit/s | The S3 library cut each request off after 30 s | The limit grows with the object's size. Inputs keep the short one | `a_piece_may_take_longer_than_the_s3_librarys_own_time_limit` |
| One hung bucket starved other stores | A process had four transfers in all | Each store has four, and so up to 128 MiB of an agent's memory | `a_store_that_hangs_holds_up_no_other` |
| One machine without S3 sent a flood round the queue | The leader's own look at the server cleared the fault | After three such rounds with no progress the run fails, and names the machine. Moving the nodes instead would need the queue to know of it | `a_machine_that_alone_can_not_reach_the_server_is_named_and_the_run_ends` |
| A key `lidar//notes.txt` made `lidar/dem.tif` unreadable | The library fails a whole listing for one such key | Names in that folder are asked for one by one. A pattern there is still refused, with the remedy | `a_key_with_a_doubled_slash_does_not_hide_the_object_beside_it` |

The first test of the slow link held a request back for 31 s, and never passed, probably since the server closes an idle connection. It now slows the body down.

**A regression.** The first version failed the run right after those four tries. A model testing it showed that 45 s of `503 SlowDown` then ended a run that 0.6.0 had carried through.
