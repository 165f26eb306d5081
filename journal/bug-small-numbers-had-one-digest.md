# Small numbers of different types had one digest

Found by a model testing the clients. A kernel changed an outer variable from `0` to `True`. No change was seen, and two nodes gave 118 for 198, with exit code 0.

**Cause.** A digest began with a small number for the type, and took the value in by exclusive or. So the two could cancel: `0` and `True`, `1` and `False`, `0.0` and `3`.

**Fix.** The digests by which a node notices a change now begin with a mixed number.

**Test:** "a flag that was 0" in `test_what_a_task_leaves_for_later_is_named`.
