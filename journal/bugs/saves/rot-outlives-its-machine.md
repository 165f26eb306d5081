# Rot in an input reached past the machine that had it

Found by a model testing the core, in two ways. 0.4.0 has both. Each machine checks its own copies of the inputs, but what its nodes compute goes to other machines at once.

| way | how it showed | cause | fix |
| --- | --- | --- | --- |
| The machine is drained before the next save | A complete run had 302 for 300 | The host did check when the node ended, but the coordinator drops what a replaced process reports, and waited for nothing | `Report::Spoilt` counts from any process. Nothing is saved or collected until each replaced process is reported dead, which follows the check. After 60 s without a word, all nodes go back to the save |
| Another machine exports the result early | A wrong file was shown as ready. The resumed run wrote that piece again with other bytes, and could never be fetched | Only the exporter's machine was checked, and the part outlived the failure | At first the resume was refused. Now [no such part is kept](rot-on-a-lost-machine.md) |

**Tests.** `rot_on_a_machine_that_is_drained_fails_the_run` and the story `no_save_is_made_until_a_moved_nodes_machine_...`.

**Cost.** After a move, the next save waits for the old machine to read the inputs through.

**What stayed,** a machine that gives no word, has [a page of its own](rot-on-a-lost-machine.md).

**A wrong first try** removed the parts that had come since the last commit. A second reader saw two holes. A resume may adopt a later save that was whole but not committed, which needs those parts. And a part that
comes between a save's cuts and its commit counts as saved, though it may have later work.

**A wrong second try** (c079659) kept all parts, and let a later piece replace the same one of an earlier part. A model testing it found that a piece which only the rotten run had made, on a branch of its own,
reached a complete result. And a flood's compressed pieces have other spans, so none was replaced.
