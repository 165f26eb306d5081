# Two rotten copies were both deleted

Found by a model testing inputs and fetches. One bit flipped in each copy of an input, or of a part of the results, in different places. Each machine deleted its copy as soon as it had read it, and the run was lost.

A copy with wrong bytes is now renamed `HASH.damaged`. It keeps its run's claim, and goes only when a sound copy arrives there or the file is removed. A machine that has one, and can get no sound copy, asks for the others' remains.

| how to tell which copy is right | verdict |
| --- | --- |
| The hash lists of inputs, and the checksums in parts | Two mechanisms, and programs and plain inputs have neither |
| A hash list beside every file | A new format, and no help for what is stored already |
| **Try each choice against the file's hash** | Needs nothing stored. BLAKE3 is a tree, so 1,024 tries hash little more than one |

Beyond ten stretches in which the copies differ, the nearest count as one. So copies whose damage alternates more often than that may stay unmended, and are kept. A missing tail or a bad sector reads as zeros.

The leader calls a file lost only after mending has failed, and tries again every ten minutes. An early export that no save covers is computed again at once, since a save could commit meanwhile.

At first the damaged copy kept out its own replacement on a full disk, as a model testing this fix found. It now goes once a sound one has been read through. The first try missed the agent's own executable, which is copied in and not fetched. `a_rotten_copy_gives_its_room_to_a_sound_one_and_to_nothing_less` shows both ways.

Cost: a damaged copy holds its room until it is replaced, and mending needs room for the file twice more. `cluster salvage` mends in the temporary folder.

Tests: `copies_that_are_damaged_in_different_places_mend_each_other`, `a_copy_that_can_not_be_mended_stays_with_its_labels_until_it_is_removed`, `results_whose_copies_have_rotted_in_different_places_are_fetched_whole`.
