# An object that an argument held twice reached the kernel as two

Found by a model testing the clients. A kernel routed flow down its copy of a list of reaches, each with `.down`, and got 3, 4, 2, 1 for 3, 4, 9, 10. A sequential run had the same, so `verify` passed it.
With links both ways the argument was refused. 0.4.0 had both faults.

**Cause.** One pickle was both the hash and the kernel's copy. It had no memo, so that the hash would not depend on which equal texts are one object.

**Fix.** The copy is an ordinary pickle. The hash is as before, unless the script's containers and objects hold something twice that can change, or the argument has a cycle. Then it numbers such objects.
So other saves of 0.4.0 resume, and those that may have split work are refused. What a library's object shares inside itself is left out of the hash, as that may follow from its caches.

**Tests:** `test_an_object_that_an_argument_holds_twice_is_one_in_the_kernels_copy` and `test_the_lists_hash_says_whether_it_is`.

**Cost.** A second pickle and a walk through containers: about 10 µs more for a small object. Numbers, text and flat tuples are not pickled at all.

## What the fix caused

A model testing it found two costs. Which parts are one object is now in a call's hash, so a correct script is refused if a bounded cache makes two equal arrays one object on some nodes only. That is open. And the search for shared objects made a run that passes 5,000 dicts 3 to 7 times slower, on a busy machine.
From 1,000 rows to 400,000 the time for a row stays within a factor of 2.5, for lists of dicts, of objects and of named tuples, and falls for pandas tables.

**Hashing plain arrays by value** was tried. It passes the known issue's test, and was not kept, since it turns a refusal into a wrong answer. A kernel that writes one of the two sees whether they are one.
So does a kernel that only reads: NumPy computes `a @ b.T` by another routine if `a` is `b`. With two nodes that differed so, 10 items differed from the sequential run's in their last bits, and `verify` passed.
A check for writes would not see that. Nor can the nodes agree on one form, as none knows which a sequential run would have. `test_such_an_argument_is_refused_where_a_kernel_can_tell` keeps the refusal.
