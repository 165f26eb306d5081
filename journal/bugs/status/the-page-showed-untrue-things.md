# The page showed untrue things

Found by a model using the page in a browser. The tests are in test_watching.py.

| how it showed | cause | fix |
| --- | --- | --- |
| An ensemble with a failed member was a green "complete" | The list showed only the state | One badge for the list and the heading, which says "failed in part" as `ps` does |
| A drained machine was "draining" for good, and its cores were counted | The page ignored `empty` | It says "drained". A machine that takes no work counts only the cores in use |
| One run's map stood under the heading of another, whose files couldn't be read | Only a successful load replaced the drawings | Choosing another run clears them |
| A script's failure had the event "Traceback (most recent call last):" | The leader noted an error's first line | It notes the whole error. The last line would not do, since an exception may have several |
| The gauge "-5 km" was "'-5 km" | The chart kept the apostrophe that guards spreadsheets | It drops one before `=`, `+`, `-` or `@` |
| A run named " " had no visible link | Only an empty name counted as none | A blank one does too |
