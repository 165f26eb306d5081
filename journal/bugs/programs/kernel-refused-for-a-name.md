# Correct kernels were refused for assigning to a name

**Found by** a model testing the Python client. 0.4.0 had it too.

| how it showed | cause | fix |
| --- | --- | --- |
| `n = t[0]`, and later `n = n + 1` that nothing used | The source can't show whether `t[0]` is a view or a number | A part's name is judged after the task, by whether it holds an array |
| `out = t; t = np.sqrt(t); out[:] = 2 * t` | An output's name had to end as a view of the tile or equal to it | It need not, if the source afterwards writes the tile under another name |

**Test:** `test_a_number_from_a_tile_and_a_name_with_a_stand_in_may_be_assigned`.

**Cost.** `x = h[0]; x = x + 1` on a vector now leaves the tile as it was without a word, as in plain Python. A part that is given a new array is refused at the first task, and not where the kernel is defined.
