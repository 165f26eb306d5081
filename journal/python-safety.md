# Keeping Python from giving wrong answers silently

These hazards were found by asking what differs between a sequential run, which calls a kernel at once, and a node, which
calls it later. None came from a failure in use. Each has a test.

## Views that outlive a kernel

A kernel gets arrays over the tile's own memory, and can store one anywhere. Copying would defeat the purpose. Having each
array own a reference to its buffer would keep the memory alive, but a kept output could still change a version that is
being saved or sent. So after a kernel returns, each array's reference count must be 1; slices count, since NumPy makes
them refer to it. If not, even after a garbage collection, the kernel fails. A failed kernel's buffers are leaked, which
costs nothing as the run is over, and also covers the views in a traceback's frames. A raw address can't be tracked.

## Variables that change after the call

`for dt in ...: step(x)`, with `step` reading the global `dt`, is right sequentially and would be wrong on a node.
Refusing any change would have refused harmless reuse of a name. So a task gets a copy of the function with the present
values of the variables that it uses, made again only when one of them is another object.

That leaves objects that are changed in place. Copying or comparing them at each call costs their size for each task. They
are checksummed when first used and again at the end, and a change fails the run. A change that is undone escapes, and so
does state inside other libraries' objects, which are left out because they may fill caches.

The copy reaches only functions that are held in variables. A reading found five ways round it: a method, a function in a
dict, a `partial`, a function's default and a class's attribute. Each summed a loop's variable to 190 sequentially and to
380 on two nodes, in silence. Defaults are now copied too. Copying the others would mean copying classes and their
instances, so the variables that they read are watched instead. The pickler that takes the checksum also finds the code
inside data. Of a class, only special methods and the attributes that some reached code names are followed, so that a
method which prints the step doesn't fail the run. A task whose variables are unchanged costs the same, 2 to 4 µs on a busy
machine. One that needs a new copy went from about 14.5 to 18 µs.

Arguments that can change are pickled at the call. The same bytes are the hash that nodes compare and the copy that the
kernel gets, so there is no second walk over Python's types.

## Others

- `u = u + 1` in a kernel changes nothing. It is refused when the kernel is decorated, unless the name is used afterwards.
- A Numba `cfunc` can't raise: it prints the exception and returns. The flow hooks `sys.unraisablehook`, and fails the task.
- A test found that a script which failed before its first export left the last run's `ledgerline-out` to be loaded as its
  own. A lone run now clears that folder when it starts.
- The first tracebacks were one line long, because PyO3 attaches the traceback only when the error is turned into a value.

## Packaging

The command starts up to 1,000 times in a run, so the wheel holds the real binary and no Python entry point.
setuptools-rust builds both it and the module. The command first took a `python3` beside itself if that was in a virtual or
conda environment, which misses `pip install --user` and pyenv. It now asks a three-line script whose first line pip has
pointed at the installing Python.
