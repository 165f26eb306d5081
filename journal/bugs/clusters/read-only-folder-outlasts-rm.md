# A program's read-only folder blocked `resume` and outlasted `rm`

**Found by** a model testing the operator's tools. It showed only under agents that are not root.

**Cause.** `remove_dir_all` stops at a folder of mode 555, and its error was ignored.

**Fix.** `remove_tree` makes folders writable and goes on past what fails. The test is `a_read_only_folder_of_the_programs_blocks_neither_resume_nor_rm`.
