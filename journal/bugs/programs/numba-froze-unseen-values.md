# Numba froze values unseen, and a harmless one was refused

**Found by** a model testing the clients.

| how it showed | cause |
| --- | --- |
| A resumed run completed with other bytes, if a compiled function read `params.RAIN` or called a `register_jitable` helper, or was a lazy `vectorize` or `guvectorize` | Only the plain globals of `njit` functions were compared |
| A correct run failed at the end of a resume, if its function used `p.dt` and the script had a global `dt`. 0.4.0 ran it | Every name in the code was looked up among the globals, attributes too |
| Two compiled closures of one factory failed every run on nodes. 0.4.0 ran them | They had one name in the comparison |

**Fix.** `_frozen.py` reads the function's instructions. It takes the globals and cells that they load, goes on through modules' attributes, and into plain functions, which are compiled with it.
A ufunc's dispatcher counts like any other, and each has a number.

The search that finds a kernel's variables would have been shorter, but matches attributes by name, and so takes `p.dt` for `params.dt`.

An `objmode` block is left out. The first version refused what its callbacks read, which is not frozen.

**Tests:** those that name Numba or freezing in `python/tests/test_look_alikes.py`. The methods of a `jitclass` had the same gap, and are compared too.

## Properties and fields

A `jitclass`'s properties and static methods were not followed. Nor were two nodes' versions of a function compared if an argument's type had an address in its name. The address is now left out.

Testing that showed a wider gap: an object's fields were not compared at all, so `Soil(np.random.rand())` passed. The numbers and arrays that a kernel reads are now variables like any other.
A field that the kernel assigns is left out, since 0.4.0 allowed such work space. So are the arrays beside it: a trial would empty a table, and leave the flag that says it is full.
