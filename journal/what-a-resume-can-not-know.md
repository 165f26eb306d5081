# What a resume can't know

Superseded by [hearing-what-a-program-opens](hearing-what-a-program-opens.md).

The watch has inotify's events, the program's text and Python's audit hook. Each pair below gives it the same evidence, so no rule on that evidence can serve both.

| must be refused | must go on | today |
| --- | --- | --- |
| The program reads `rate`, which then changes | Another process does so | refused |
| A wrapper reads a path or a variable whose name it computes | It reads none | goes on |
| A program reads its input, and at once renames a new one over it or makes it longer | A library looks at its old output and replaces it, or a script reads its log and adds to it | goes on |

## More evidence

| source | outcome |
| --- | --- |
| seccomp's notifications, which would settle the first pair and computed paths | Tried in a small C program with a timer of 100 Hz and no `SA_RESTART`. Of 5,000 calls of `open`, none failed without the filter, and one failed with `EINTR` under it. So it breaks correct programs. It also shuts out setuid helpers |
| fanotify | Tried without root, on Linux 7.3. It gave the listener's own process id for a file that the listener's C library opened. It gave 0 both for the listener's child and for a stranger, so it can't settle the first pair for a wrapper or a script with children. Each node would need its own group, of which a user has 128 |
| `ptrace` | Not tried. It shuts out debuggers and stops every thread at each signal |
| A preloaded library | [Built and removed](resuming-is-stated.md) |

None of these settles the last pair, in which the calls themselves are the same. `--input` and `--env` settle all.

## Short names of variables

Counting a name of one or two letters, if it is a whole string of the executable, was measured on the `.rodata` of real programs. Tables of numbers hold such strings by chance.

| executable | of 26 letters | of 676 pairs |
| --- | --- | --- |
| the command of 0.6.0 | 26 | 83 |
| the example `rate` | 26 | 29 |
| the examples `rain_total` and `frames` | 10 and 11 | 1 and 0 |

So it would refuse a resume for nearly any variable of one letter that a job script has exported, such as a try's number. It was left out.
