# A wrapper hid a program that was killed before its flow

**Found by** a model testing the command. The spin-up passed for the whole run.

**Cause.** Only an exit handler left the mark.

**Fix.** A program leaves it as it loads the library, and takes it back as it exits. A worker of its own parent's executable leaves none, since pools kill those.

**Cost.** [A step that ends without its exit handlers](a-last-step-looked-killed.md) left the same mark.

**No fix for one that never loads it.** The shell reaps `./absent | cat`, and no code of ours runs there. Even a tracer could not tell that from `./optional || true`, which must pass.

**Test.** `test_a_wrapper_hides_no_program_that_was_killed_before_its_flow`.

## Making the shell strict

I tried `SHELLOPTS` in a sequential run's environment, which sets options in every Bash below it. The table has the run's exit codes.

| wrapper | should be | as it is | `pipefail` | `errexit` too |
| --- | --- | --- | --- | --- |
| `flow; ./absent \| cat` | 1 | 0 | 1 | 1 |
| the same, and then `echo done` | 1 | 0 | 0 | 1 |
| the first, under Dash | 1 | 0 | 0 | 0 |
| `flow; seq 999999 \| head -1` | 0 | 0 | 1 | 1 |
| `flow; grep -c warning log; echo done` | 0 | 0 | 0 | 1 |
| `set -e; n=$(grep warning log \| wc -l); flow` | 0 | 0 | 1 | 1 |

Either setting fails correct wrappers, and neither reaches `/bin/sh` on Debian.
