# Lost results were named up to 15 s late

A test damages both copies of a part, and expects `fetch` to say within 10 s that the results are lost. It failed once under load, and I took that for the load. It then failed in CI, and in 1 of 40 runs beside compilers.

The leader calls a file lost once its damaged copies have failed to mend each other. It tries that when it looks over the files, which it does on news, and else every 15 s.
News was a machine's list that lacked a file, or had *more* damaged files than its last. Both can miss:

1. A failed read has already told the leader that the machine lacks the file, so the list brings no news of that.
2. The machine had a damaged file before, which was mended. The leader still counted it, so the new one made no more.

Any damaged file that the leader has not heard of is now news, and a mended one is forgotten. No data was at risk, but a copy that could be mended waited as long.
With the fix it passed 160 of 160 runs, eight at a time on a loaded machine.
