# Units and zones from headings that are understood whole

The reader looked for known-bad words: lookalike quantities, hints of units, names of zones. Whatever a list lacked passed.
Four ordinary files showed it:

| file | read as | right |
| --- | --- | --- |
| `time_s,value,measured_in`, with `cfs` in each row | 100 m³/s | 2.83 |
| `Time (UTC -05:00)` | UTC: 29.5 m³/s on a ramp | 24.5 |
| `Time (AWST)` | UTC: 16.5 | 24.5 |
| hourly rows through the night when clocks go back | refused | 26 |

## The rule

Lists now say only what is accepted, so a word that they lack is a refusal and no longer a wrong answer. A heading gives a unit
or a zone if nothing is left once its known words are taken away. A file that states no unit may have no other text at all.

| option | verdict |
| --- | --- |
| Add the missing words | Not built. The next language or agency defeats it |
| Refuse every file that has a title | Not built. `time_s,m3_s` under a title is not in doubt |
| Accept any name before a unit, as in `Thames (m3/s)` | Not built. `Air gap (m)` and `Flow x1000 (m3/s)` have the same shape. The price is one key, `column` |
| For dates with no zone, refuse only titles that look like a zone | Not built. "Clocks are those of Perth" looks like none. Any title is refused then |
| Text must be absent where nothing is stated, and must not contradict what is | Built |

Short lists remain for that last check: factors, datums and words for a zone. A gap in them matters only to a file that contradicts
its own heading. The checks of bare times against the run's length remain too. They only refuse, and without them a bare file in hours would be read as seconds.

Five files that the tests had as readable now need a key: three with a title and no units, one "converted from cfs", and `Q 100 yr (m3/s)`.
Two more had their headings made whole.

## The hour that comes twice

The rows' clock steps back exactly once in it. Rows before the step take the summer offset, and the rest the winter one. With no step the
rows could be either. That is refused only if the run needs them, or a year's record would be useless for a storm in May.

## What went wrong on the way

- A refusal proposed the only column that had a unit, which was `Offset (m)` beside `Station A`. It now proposes a column only if there is no other.
- Of 164 respelled copies of three files, none was misread and 35 were refused. One refusal was needless: full-width brackets around the zone, now read.
