# Showing an early export only once a second walk agrees

**The problem.** Nodes compare their walks at each `export_now`. But the first node to get there has nobody to compare with. If it had made a call of its own, say with its process id,
its export was kept and handed out, and the run failed only later. `test_nothing_is_exported_that_came_of_a_nodes_own_different_call` holds the other node in a kernel to show that.
Another node's odd call was already caught, since each version travels with a hash of the list.

| option | outcome |
| --- | --- |
| Keep the part only once another walk agrees | Not built. A node seals no save before its parts are kept, and a paused node's walk may never get there. The last save before a move would hang |
| The task that closes a file runs on another node, and reads a receipt | Not built. It changes the list, so no earlier save would resume |
| A second node writes its hash into a part of its own, and readers compare | Not built. It is the only one that needs no record. But it changes the parts' format, and nodes that export nothing would hand in parts, whose loss rolls the run back |
| One position in the record, up to which all is shown | Not built. After a resume all walks may agree on another list, and the odd part would be shown |
| **The record names each part that is ahead of all other walks** | Chosen |

A node gives the position of a part's last export. If another walk has agreed that far, nothing changes. That is the usual case, since a part gathers for half a second or more.
Otherwise the record notes the part, its position and its hash, before the part is kept. That costs two more writes of the record, and on a cluster one more commit.
`fetch`, the page and `run` leave such parts out until the run is complete. If a later walk has another hash there, the part stays hidden until then, and [its pieces are then left out](origins-of-exports.md).

**What stays.**

- A run of one node has no second party, and shows all.
- The hash covers the placement. So a part that is still hidden at a reshard stays so until the run is complete.
- The registry knows which file a hidden part is. A run that is fetched from its store into another registry shows its saved parts, hidden or not.
