# Gridded wind with another past got no note

Found by a model testing random floods. A run was continued with an analysis that had a gale in the first hour, where the forecast had none. Its greatest depths were 0.34 m from one run's, and nothing said so.

## Cause and fix

Series and gridded rain had a history in the state, and gridded air had not. Only the frames of the last minutes were compared. The state now keeps each frame's time and hash, through all earlier runs.
A scenario gets the note if it has other frames in the time that both cover. One that leaves the past out contradicts nothing. Inflows, levels, their points, gates, pumps, the sewer's series, rain and wind now all have a history.

A run that keeps or continues a state reads each frame that it is given once more, those of the past included. A state of 0.7.0 has no hashes, and gets the note of another scheme in any case.

## Test

`gridded_wind_with_another_past_gets_a_note_however_long_ago_that_was`.
