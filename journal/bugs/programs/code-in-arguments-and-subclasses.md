# Code in an argument, or behind a library's base class, was not checked

**Found by** a model testing the clients.

**How it showed.** `step.map(a, law)` completed with cells that depended on their node, if `law` read an unseeded global or kept a maximum in one. So did a kernel that used the script's own subclass of
`LinearOperator`, `UserDict`, `CubicSpline` or `Series`, with unseeded data.

**Cause.** The search for variables began at the kernel alone, and a pickle has functions and classes only by name. In an object of the script's, it followed only the attributes that the script's own code names.

**Fix.** Pickling an argument lists the script's code in it, and a call with new code searches again, from that too. For a subclass, the search takes the names that the library's methods use: it follows the script's
methods of those names, and compares the data under them.

| option | verdict |
| --- | --- |
| digest a subclass's object whole | refuses an unused start time in it, which a plain class of the script's may have |
| compare all that a base class names | takes in its flags, counts and caches. Of libraries other than NumPy, SciPy, pandas, xarray and `collections`, only arrays are compared |
| compare the new variables at the first call, like the others | changes the hash of every save whose tasks get a dataclass with methods. They are compared at the end |

A model testing the fix found that a bound method was missed, as its pickle has only its object and its name. And a function that the loop defined anew counted as new code at each call,
which took quadratic time. Code is now told apart by its name and its code object.

It refused correct scripts, too: for what an argument's `__str__` or `copy` read, and for a seeded draw from a subclass of a distribution. So an argument's text forms and its methods with an array's names
were not followed, nor is a base class's generator.

That let `float(str(member))` read a differing global. No name tells `h.sum()` from `member.sum()`, or shows what an f-string calls. So all nodes now watch those methods' variables, which count once a node
sees a task call the method. It traces calls in its first 16 tasks and in 8 for each doubling, and only while such a method with variables is yet to be seen.

**Tests:** `test_code_that_is_an_argument_is_checked` and `test_what_a_librarys_base_class_reads_is_compared` in `python/tests/test_look_alikes.py`.

**Cost.** A second search for such kernels, and a call into Python for each such argument.
