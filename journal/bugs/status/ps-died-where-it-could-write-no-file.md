# `ps` died where it could write no file

Found by a model testing [the witnesses](../../witnesses.md). Under `ulimit -f 0`, writing the last confirmation ended the command with SIGXFSZ. Other failures to write were already passed over.

The command now keeps no such file under that limit. Ignoring the signal would have done it too, but programs that the command starts would inherit that.

**Test:** `test_ps_works_where_it_may_write_no_file`.
