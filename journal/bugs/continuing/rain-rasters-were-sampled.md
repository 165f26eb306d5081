# A continued run missed another past in a large raster of rain

Found by a model testing continued floods. On 1,100 by 1,000 cells, a revised frame with a local storm passed for the first run's dry one.
The storm fell from two minutes before the first run's end, with no note.

## Cause

Each raster of rain was known by a hash of about a million of its cells. The choice between the fork and the end used the same sample.

## Fix

Tasks hash all cells of each frame, as they do the terrain's, and a run whose rain differs never goes on from the fork. States of 0.3.0 and 0.4.0 hold the
sampled numbers, so they are compared by those, and the next state gets the whole ones. Such a state already gets a note that the results are not one run's.

## Test

`test_a_continued_run_sees_another_past_in_a_large_raster_of_rain`, in python/tests/test_flood_studies.py. As a known issue it had asked for a refusal
of one constant frame, which a small grid does not get either. It now asks for the note and the exact volume, and for the refusal of a series that changes.

## Cost

A run that keeps or continues a state reads each frame once more. One task takes 16 frames of a piece, which keeps the tiles few.
