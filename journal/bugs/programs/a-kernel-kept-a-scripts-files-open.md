# A kernel kept a script's files open

Found by a model testing the clients. Under `run --sequential` and plain `python`, a file that was still open at the script's end stayed empty, with exit code 0. One kernel was enough.

**Cause.** Python's collector can't see into a kernel, which leads to the script's variables. So those were never dropped. Only nodes closed files by themselves.

**Fix.** A sequential run ends as a node does. Under plain `python`, the script's modules are kept alive to the end, when Python empties all such modules. Showing the collector what a kernel holds
would take five native classes, whose references are shared with waiting tasks.

**Tests:** `test_a_scripts_file` and `test_a_kernel_keeps_no_file_open_under_plain_python`.
