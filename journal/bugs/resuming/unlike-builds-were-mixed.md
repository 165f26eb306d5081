# Unlike builds of one source were mixed

Found by a model testing earlier fixes. Under `--requirements`, two machines compiled one source archive to different code, and shared a run with exit code 0.

**Cause.** Equal builds differ in their bytes, so [an earlier fix](../programs/pinned-packages-were-not-the-ones-that-ran.md) compared only the source's hash and a count of modules.

**Fix.** Machines also compare a hash of the sections that a process loads, in each ELF file of a package that they have built. What makes equal builds differ is taken out:

| cause | cure |
| --- | --- |
| Debugging data, symbols and the build's id | They are not hashed |
| `__DATE__` and `__TIME__`, or the order of a set in a generator of code | `SOURCE_DATE_EPOCH` and `PYTHONHASHSEED` are fixed |
| The build's folder, in `__FILE__` | It has one length on all machines, and is left out of the hash |

To build once and ship the wheel would let unlike machines share a run. But a build may use its own processor's instructions, or its machine's libraries.

**Cost.** Environments are built once more. Machines with different compilers need wheels, as the error says. So does a package that compiles its host's name into its code.

**Test:** `test_only_like_builds_of_one_source_share_a_run`. It replaces one that took eight random bytes for a sound build, and now compiles a real one.
