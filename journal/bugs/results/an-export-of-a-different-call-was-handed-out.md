# An export that came of a different call was handed out

Found by a model following up the journal's admissions. The run failed at its end, but 36 of its 38 ready files had the value of one node's odd call.

**Cause.** A node that is sent a version of another walk takes no cut and never finishes, but it went on exporting.

**Fix.** It now fails the run in place of handing in its next part. Holding the files back at the end would not have helped a fetch during the run.
A node that makes an odd call and exports the result itself has no such evidence until the lists are next compared.

**Tests.** `test_nothing_is_exported_that_came_of_another_nodes_different_call`.

## A node's own different call

The nodes now compare their walks at each early export too. So the run fails as soon as a second node has got there, which is usually before the part is handed in. The test is `test_nodes_compare_their_calls_at_each_early_export`.

A node that is ahead of all others can still hand its part in first. That stays open:

| option | against it |
| --- | --- |
| Keep a part only once another walk agrees | A node seals no save until its parts are kept. Under a notice all nodes pause, and a paused script walks no further. So the last save would never commit |
| Have the walk wait at each export | A healthy run would stop while the registry is down |
| Withhold the files once the run has failed | A fetch during the run has them already |

### Waiting for a second walk, as built

The coordinator left a part unanswered until another node had passed the exporter's latest mark. On two nodes, one had 40 s of tasks before five exports of the other.

| script | as it is | with the wait |
| --- | --- | --- |
| The exports come of an odd call | fails, and leaves five wrong files | fails, and leaves none |
| It is correct, saves each second, and gets SIGTERM after 10 s | 102 of 106 tasks saved, five files, and it stops at once | nothing saved, no file, and it takes 25 s to stop |

So I took it out: a correct run would lose all its work to spare a broken one five files, in a folder that says the run is not complete. To keep the part at once and only show it later would do neither harm.
But each part would need its position, and the registry the last one agreed. That changes both formats, and was not built.
