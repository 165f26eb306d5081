# Letting the registry's state gain fields

## The problem

Format 2 stored the state and its edits in postcard, which has no field names. Its one added field could be read from
older files only because it came last in the whole snapshot. Resuming runs and copying results both needed fields deep
inside it, and a registry of format 2 had to open whole.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| append every new field to the snapshot, in maps by run | a run's data would be scattered, and edits could gain nothing |
| a frozen copy of the types for every format, each with a conversion | every added field would cost a copy of all that contains it |
| JSON | maps with a pair as their key don't fit, nor do all floats |
| **MessagePack with names under LZ4, and one frozen copy of format 2** | chosen |

The frozen types have no conversion code. A value is read as postcard, written with its names, and read as the current type,
whose new fields take their defaults. Names repeat for each node of a run's record, which is why LZ4 is there.

## Nothing may be dropped unseen

A field that is renamed and has a default would silently lose its value. The conversion therefore writes the current type out
again, and fails unless every old field and value is still in it. I first used `serde_ignored` for that, and it refused the
maps whose keys are not strings.

The fixture is the two disks of a cluster that release 0.1.0 was running when it was killed. It has a snapshot and later
entries, and runs that are complete, failed, cancelled, removed, under way and queued. The test fetches the old results, and
lets the last two runs finish to the same tiles.
