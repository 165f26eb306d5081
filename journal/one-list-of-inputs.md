# One list of inputs, and links that stay links

**The problem.** `submit` added the files that a format keeps beside its own, and `run` and `verify` did not. And a package had no links, so `data/latest -> 2027` became a second folder.

| for links | verdict |
| --- | --- |
| Refuse a folder with a link | Such folders are ordinary |
| Ship files under their real paths | It would change every folder's hash, and the numbers by which arguments name files |
| **Keep the files as they are, and add a list of links** | Chosen. A machine follows the list by itself to find each file's place, and makes the links last. So no link's text can lead a write out of the run's folder |

The list has every link on the way to an input too, which is what puts a linked script beside its target's modules. A cluster on protocol 11 drops the list, and lays out copies as before.

**Companions.** `Job::declare` now finds them for all three commands. My first plan made them plain inputs. But libraries make them: GDAL writes `.aux.xml`, and a mere reader of a database leaves an empty `-wal`, removes it, or
moves its times. A resume would then have been another run, and `verify` would have failed. So:

- An empty journal counts as none, and one with bytes counts by those alone.
- Under `run`, companions are pinned and recorded, but are no part of the identity. The watch holds a resume to those that were read.
- `verify` says `not checked` of one that the run did not have, unless it is a journal.

**What is left.** A link to a database inside an input folder brings no journal from outside that folder.

**Tests:** `python/tests/test_same_inputs.py`.
