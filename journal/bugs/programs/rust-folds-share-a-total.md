# Two folds of a Rust reduction shared one total

**Found by** a model testing the clients. A helper that took `f64::min` or `f64::max` as a function gave 6 and 6 for the least and greatest of 1 to 6,
alone and on nodes.

**Cause.** A reduction keeps one total for each way of combining, so that a loop declares no new tiles. A way was a name and a closure's type, and captures
are no part of a type.

**Fix.** A capturing fold that is called again on the very same values counts as another way, since nobody does that to get the same total. Its turns start
anew when a part is written, so a loop still has the same tiles in each round. The test is
`folds_that_differ_only_in_their_captures_have_their_own_totals_in_every_round`.

| option | outcome |
| --- | --- |
| Refuse folds that capture | Stops correct programs, such as one with a tolerance |
| A new tile at each call | The docs promise the same tile each time, so a program that keeps the first handle would read an old total |
| Compare the captures' bytes | Padding and pointers differ between nodes, which would then walk different lists |
| **Count the turns on unchanged parts** | chosen |

Different captures under one name, with a part written in between, still share a total. That is a loop's next round, and can't be told from one.
