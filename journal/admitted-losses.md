# The losses that 0.6.0 admitted

Each loss of saved or confirmed work that the journal or the README admitted at 0.6.0, with its verdict. Those marked *read* were judged from the code and the tests that exist, and not forced anew.

| loss | verdict |
| --- | --- |
| The registry goes back in time | [See there](witnesses.md) |
| One lost early export costs the whole run | Fixed: it costs that file. It still [stopped all storing](bugs/stores/a-lost-export-stopped-all-storing.md), which is fixed too |
| With an old record, one copy is destroyed and the other is away | [Fixed](bugs/saves/one-copy-destroyed-and-one-away.md) |
| A zombie node vouches for an old record | Fixed wherever a later folder is in reach: `nodes_that_were_given_up_do_not_vouch_for_an_old_record_beside_a_folder_that_it_does_not_name`. With none, nothing can tell |
| An old record gives an incarnation out twice | *Read.* No loss of its own: [meeting the twin begins a new epoch](bugs/saves/old-record-passes.md), and save numbers leap |
| One rotten chunk condemns a copy | [Fixed](bugs/saves/two-rotten-copies-were-both-deleted.md), and [again for neighbouring sectors](bugs/saves/neighbouring-damage-was-not-mended.md) |
| Both holders of an input are lost | No saved work is lost: `resume_sends_lost_inputs_again_and_goes_on_from_the_save`. The files are the user's own, and [the first resume sends them](bugs/clusters/the-first-resume-missed-rotten-inputs.md) |
| A run is `complete` before its results are stored | [Fixed](bugs/stores/commands-did-not-wait-for-the-store.md): the commands exit with 1 |
| A store holds one save | [Fixed](bugs/stores/a-stored-save-was-replaced-unchecked.md): it holds two |
| All voters' disks go | No bug: every copy of the registry is gone. `results_outlast_the_disks_of_all_voters` shows what is kept, and `--store` keeps saves |
| A backup falls silent before the first loss is repaired | No bug: both copies are then out of reach, and the run stalls with the tiles' names |
| With too few machines, work is redone despite notice | [Fixed](bugs/saves/work-redone-on-one-machine.md) |
| Less than half is saved after an early loss | Open. See below |
| `salvage` called an export lost | The suspected race is now forced by `an_early_part_is_read_from_its_next_copy_if_the_first_has_gone`, which passes. The first sighting stays unproved |
| Two leaders shed copies at once; rot hides in the page cache | *Read.* Each keeps the first holders of one ranking, so the very first is deleted by neither. `Store::scrub` drops the cache before it reads |
| A folder of the agent's is not synced | *Read.* Files, labels, receipts, packing lists and run folders each sync their folder before the answer |
| A repeated command deletes `ledgerline-partial/` | [Fixed](bugs/results/a-failed-fetch-deleted-snapshots.md) |

## Half of the work

A save needs every node's cut, and a lost node has none until it has restored its part. [Committing the others' parts beside its old one](saves-during-a-replay.md) would make every search, repair and
deletion follow a save across several numbers. It was not tried: no saved work is at stake, and that code guards all of it.

Nothing simpler can keep the promise, as the known issue's own story shows. A node is lost at 6 s and is back at 16 s. Half of the work at 16 s is that of over 7 s, which no save before the loss can have had, however often the run saves.
Pausing the other nodes would keep the ratio, but save not one task more, and end later. It would not help either if the loss came before the first save. And on two machines no design can, since a save needs both.
