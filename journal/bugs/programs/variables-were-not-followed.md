# Four more places hid a value that differed between nodes

**Found by** a model testing the clients. Each run completed with a wrong result.

| place | cause | fix |
| --- | --- | --- |
| `table.query("v > @limit")` | Only the text of `eval` and its like was searched for names | Words after `@` count in code that names `query`. All its words would be too many, as a tree has a `query` too |
| `np.frompyfunc(f)` | A ufunc has no attribute for its function | The garbage collector names it |
| a small table that the script changed, and later put back | The glance at each call can't afford a library's object, so it was compared at the 1st, 9th and 65th call and at the end | A glance of up to about 2 ms at the first 16 calls, and at 8 for each doubling |
| a function's attribute that a task first sets late | Only attributes that existed were watched | One that code assigns on a global function is watched from the start |

**Test:** `test_a_variable_is_followed_into` in `python/tests/test_look_alikes.py`.

**Cost.** About 120 such glances for each variable in 100,000 calls. A change that lasts for under an eighth of the calls so far can still fall between two.
A number that only a query or such a ufunc reads is now in the saves' hash, so 0.4.0's saves of those scripts are refused.
