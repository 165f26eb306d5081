# A variable that differed between nodes passed behind a wrapper

**Found by** a model testing the clients. An unseeded value gave each node its own result if the kernel reached it through `np.vectorize`, `singledispatch`, a `defaultdict`'s factory, an
attribute of a dict's subclass, an enum, `attrgetter` or a format.

**Cause.** Of a library's object only `__self__` and `__wrapped__` were followed, and attributes were known only from bytecode.

**Fix.** The script's functions are followed if a library's object holds them in an attribute or a closure, or in a container there. Subclasses' attributes and enums' members are variables.
Following everything that the garbage collector can reach was rejected: from a logger it reaches every handler, and variables that no kernel reads.

**Test:** `test_a_variable_behind_a_wrapper_is_compared`. **Cost:** saves cover the variables that a kernel is known to read, so an older save of a script with such a wrapper is refused, and kept.
