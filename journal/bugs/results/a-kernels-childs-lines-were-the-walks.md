# A kernel's child's lines counted as the walk's

*Superseded in part by [lines-without-guesses](../../lines-without-guesses.md), which deals with what this page leaves open.*

Found by a model testing [the fix to printed lines](lines-were-doubled-or-lost.md), which had caused both faults. Equal lines from a kernel's child process went missing after a restart.
A C kernel's `stdout` was a stand-in, so it differed from the pointer that `main` had taken.

## Fix

That fix asked which thread had printed. But for an ordinary Python, C or Fortran kernel the walk waits, so time tells as much. Node 0 now puts a frame before and after each such
task, and the host gives it all bare bytes between them. Such a kernel needs no stand-in. A child's lines in an audit's second run have the first run's identities, and are dropped as repeats.

I first let that replace the muting of audits on nodes. A model testing the fix then got 8 lines for 4 tasks, since each had a time in it. So the second run has the stand-in again,
and `test_an_audit_adds_no_line_even_if_its_text_differs` shows it.

| way | outcome |
| --- | --- |
| Frames round each call | Chosen. They had been turned down for their cost, unmeasured |
| Frames only for kernels that have been slow | A kernel that starts a child only now and then would be missed |
| Another descriptor 1 during each call | A killed kernel's last words would be lost, and a long one's would come late |
| Dropping all bare bytes during an audit | Another thread's line would be lost, which is worse than a repeat |

## Cost

Six system calls for each such task of node 0. With 100,000 empty Python tasks on a busy machine and unoptimised builds, runs took 15.5, 15.4 and 13.1 s, against 15.5, 13.8 and 13.3 s.
C tasks of a microsecond will lose more, which was not measured. A paused agent now holds node 0 up once its pipe is full. A background process's line that falls inside a task may be shown again after a restart.

## What stays

Pure and Rust kernels run side by side, so only the thread tells them apart. A sequential run has no host to drop repeats.

**Tests:** `test_the_lines_of_a_kernels_child_process_or_library_are_shown_once` and `test_a_c_kernels_stdout_is_the_programs`.
