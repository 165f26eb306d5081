# New checks on series misfired

Found by a model that tested the fixes to the readers. 0.4.0 had none of these. The tests are in python/tests/test_flood_inputs.py, and each failed before its fix.

| what happened | cause | fix |
| --- | --- | --- |
| `hours,min,Rain` gave 5 mm in place of 52.5 | `min` was taken for a least value beside any column of time | Only a column whose times don't repeat outranks it. Otherwise `time_column` is asked for |
| A hole of 12 hours passed if the last step was 6 hours | That one step set the rhythm of its side | At a dated record's end, one or two unlike steps set none |
| Four hourly frames after the radar's were refused as a hole | The last step had only the ten before it to go by | A last step that equals the two before it is no hole |
| Two hydrographs of whole numbers were refused as stations in turn | Any column of whole numbers could be labels | They must come round in a cycle |

The readers' own tests had many bad files and few good ones that look like them. [More wrong refusals](clean-files-were-refused.md) were mended later.
