# Results hold only what the list that completed has made

**Problem.** An early part lasts from the moment that it is handed in. The list that made it lasts only as far as a save has walked. A resume on other nodes, or on a mended machine, may walk another list from there, and
the parts of both tries went into the results. Three scripts showed it: files of the first try came out with exit code 0, or a `complete` run could never be fetched ("writes byte 128 twice").

The first design's page said "nothing has to be taken back after a roll-back or a change of node count". That holds only while the list is the same.

| option | outcome |
| --- | --- |
| Drop the unsaved parts at a resume | Not built. A part that counts as saved may have pieces from after the cut, since it gathers until the seal. Receipts give dropped parts back to a registry. `run` doesn't know which parts are saved. And files that were ready would vanish |
| Hold a resumed run to the list of its parts, and refuse another | Not built. A flood chooses its blocks anew, and an ensemble its sizes, so sound resumes would be refused. The run on a mended machine could never end |
| Give each part the list's hash, and drop whole parts | Not built. One part can have saved pieces and abandoned ones. For an ensemble on other nodes, that is the usual case |
| Give each piece the hash at its own task | Not built. It is exact, but the final part and the leader would each need an entry for every piece, where the leader now keeps a range for each file |
| The hash at the end of the `export_now` | Can't be done. Its tasks may run, and a save may wait for their part, before the walk gets to that end |
| **Give each file the hash at its first piece** | Chosen |

The hash is the one that saves are held to on any number of nodes. So a saved piece always has the origin that a resumed walk gives.

**The origin is part of the file's name in the part.** That was the step that made this small. The pieces of two tries go to two files in the staging folder, so they can't overwrite each other, in whatever order they come. A client that has
fetched parts while the run went on need not begin again. The leader's tally of ranges works unchanged. The only new entry is the final part's list, and each reader asks the same question of it.

**A wrong guess.** I took all early files to be made by the outer list. A member that runs in legs exports from inside a kernel, and the outer list later hears only the names. Those files have a fixed origin, so they too count only if they are listed.

**What it costs.** A rename for each early file. A file that an abandoned try made in part no longer shares those pieces with the next try, so it is ready a little later.
A run that began under 0.7.0 goes on without origins.

**My first format broke the old command.** It had the labels in the entries, and a new version. A model testing a real upgrade found that 0.7.0's command could then fetch no run with an early export, even a script of its own, though the manual says that it goes on working.
A holder can't translate a part, since the client checks its hash. So the entries have plain names again, under headings that 0.7.0 passes over. That command works as it did, and still takes an abandoned try's files.

**What is left.** Two tries may agree up to and including a file's first piece, and then fill that file otherwise within the same call. A nested flow that depends on the machines can do the same. Their pieces then overlap or exceed the file's size, and the fetch fails. It can't give a wrong file.
