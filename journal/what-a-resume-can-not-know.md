# What a resume can't know

The watch has inotify's events, the program's text and Python's audit hook. Each pair below gives it the same evidence, so no rule on that evidence can serve both.

| must be refused | must go on | today |
| --- | --- | --- |
| The program reads `rate`, which then changes | Another process does so | refused |
| A wrapper reads a path or a variable whose name it computes | It reads none | goes on |
| `cat *.csv` in the working folder, where `b.csv` then appears | `cat a.csv` beside a user's `ls` | goes on |
| A program reads its input, and at once renames a new one over it or makes it longer | A library looks at its old output and replaces it, or a script reads its log and adds to it | goes on |

## More evidence

| source | outcome |
| --- | --- |
| seccomp's notifications, which would settle the first pair and computed paths | Tried in a small C program with a timer of 100 Hz and no `SA_RESTART`. Of 5,000 calls of `open`, none failed without the filter, and one failed with `EINTR` under it. So it breaks correct programs. It also shuts out setuid helpers |
| fanotify | Not tried. It names the process only for root |
| `ptrace` | Not tried. It shuts out debuggers and stops every thread at each signal |
| A preloaded library | [Built and removed](resuming-is-stated.md) |

None of these settles the last pair, in which the calls themselves are the same. `--input` and `--env` settle all.
