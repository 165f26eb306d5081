# An index in a variable took its row for a layer

*Superseded by [`cell.at(layer)`](../../one-script-in-every-way.md#a-cells-index-in-a-copy), and its test with it.*

Found by a model testing the APIs. On a grid with layers, `h[index]` changed a row of another layer if `cell.index` came in an outer variable or inside another argument. So it did in any grid but the kernel's first.

**Cause.** [The first fix](a-cells-row-was-taken-for-a-layer.md) looked for the index among a call's whole arguments, and guarded only its first block.

**Fix.** Once a script has asked for a cell of a grid with layers, every such block knows an index. The index keeps its identity in a pickled argument, and in a trial's copy.

An index that suits any array by itself can't be made. NumPy reads a subclass of `tuple` through `__iter__`, just as `row, column = index` does.

**Cost.** In such a script, each subscript of a whole block goes through a Python method.

**Test:** `test_an_index_may_reach_a_kernel_by_any_way`.
