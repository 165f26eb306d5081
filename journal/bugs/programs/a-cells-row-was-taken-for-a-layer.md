# A cell's row was taken for a layer

*Superseded by [`cell.at(layer)`](../../one-script-in-every-way.md#a-cells-index-in-a-copy), and its test with it.*

Found by a model testing the APIs. On a grid with layers, `h[cell.index] += 1` changed a whole row of another layer, if the cell was in its block's first rows. Elsewhere it raised an `IndexError`.

**Cause.** The index is a row and a column, and the manual called it the cell's place in the kernel's array, which has three axes.

**Fix.** `h[index]` is now that cell in all layers, and `h[layer][index]` works as before. The first fix refused it, though the manual had promised it. A call that has such an index among its arguments gets its block as a subclass that knows the index by its identity.

| instead | why not |
| --- | --- |
| `(..., row, column)` | `index[0]` and `index[1]` would silently mean something else |
| A pair that NumPy can't index with | Built and taken out. The runoff example rightly writes `water[DEPTH][at]` |
| A subclass of `tuple` | It changes the list's hash, so earlier saves and results of sound scripts would not match |

An index that reaches the kernel in an outer variable or inside another argument is not caught.

**Test:** `test_a_cells_index_never_takes_its_row_for_a_layer`.
