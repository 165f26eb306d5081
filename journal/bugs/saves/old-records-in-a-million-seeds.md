# Three faults with old records, in a million seeds

**Found by** the simulator: seeds from 810,000,000 at 7a4fc2a, 195,000 plain and with each of four focuses, and 25,000 on speeds. All three failures had the focus `registry`.

| seed | what happened | cause | outcome |
| --- | --- | --- | --- |
| 810003670 | The last save that had been called saved was deleted. A later one, which never committed, was whole | The new deletion of leftovers spares the saves that the record needs. The record was old, and named one that was long gone | Fixed. Nothing is deleted unless every needed save is on some disk: `an_old_record_deletes_no_leftovers` |
| 810159234 | After four old records in a row, a run went on from 4 tasks of 37. A folder in reach had a part of the later save | Saves of different epochs were compared only by their tasks, and that node had none | Fixed. A part that has walked further counts too: `a_later_part_without_tasks_shows_that_the_record_is_old` |
| 810134597 | With its record lost and then put back, a run adopted a save that had never committed and lacked a tile. It stopped, naming the tile, where it could have started anew | A power cut brought back a deleted manifest, whose room had been freed | [Fixed in the store](a-deleted-save-came-back-hollow.md) |

Both stories failed without their fixes. A walk that is further on is no proof of a later save, but a false alarm costs only a search.
