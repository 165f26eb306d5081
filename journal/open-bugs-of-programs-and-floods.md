# Open bugs of programs and floods

These are open in 0.6.1. [The README](../README.md#known-issues) names their tests, and lists the other open bugs, whose causes are on their own pages.
Only one assertion of each may fail, so a broken set-up doesn't pass for the bug.

Models that read the README's limits and the history found them. Each gives a wrong answer with exit code 0.

| what happens | cause |
| --- | --- |
| Kernels' undeclared state differs between nodes | No node sees a C global or what a handle points to. [No check by samples can close this](undeclared-state.md) |
| Undeclared zeros with a low, winding rim are a sea | [Their shape is that of a coast](bugs/inputs/zeros-round-a-clip-were-a-sea.md) |
| An outlet with no `slope` has a wrong depth below rough ground | [The slope is estimated from the bumps](bugs/solver/rough-ground-misled-an-outlet.md) |
| A hydrograph's brief peak is up to 6% off | [Halving that error doubles the work](brief-peaks.md) |
| A channel between walls at a slant is up to 13% too deep | [The stepped walls drag](channels-at-a-slant.md) |

**Wrong turns.** The first outlet had rough ground beyond the clip too. It was up to 0.45 m off, but as much with the right `slope`: that error comes of the terrain that is missing.
The worst of 136 showers was 4.5% off against steps of 0.01 s a metre, but there the reference was wrong, and steps ten times shorter agreed with the default. Seed 18 keeps its error at all three lengths.

## Found last, with no fix tried

Models found these while they tested the latest fixes. The causes come from reading the code.

| what happens | cause |
| --- | --- |
| A hidden bay stays dry if none of its shore faces the level's edge, as in 0.6.0 | `shores::check` asks only about low shores that have such a face |
| The printed lines of two hidden bays overlap | A line takes the faces within two cells of it, and so those across a narrow inlet |
| A narrow bridge at a slant passes up to 23% too much. In 0.6.0 the same two were under 5% over | It takes [the mean of its walls nearby](bugs/solver/slanting-bridges-passed-too-little.md), which a pool or a wall's end can widen |
| A resume is refused for a new file whose path was only resolved | `Path.resolve()` calls `os.stat`, and one that fails counts as a look for the file |
| A trial brings back a file that a later task has deleted | It puts back the files that it has changed, and leaves those that it has made |
| `verify` leaves a program's temporary file behind | Probably its rename into the overlay fails, before `verify` tries again on the real folder. It has no test, since that needs namespaces |
| Other work before a thread's stop fails the run. In 0.6.0 it completed, without that thread's last writes | [The script ends at the first such statement](how-a-script-ends.md) |
| A kernel's `np.seterr` reaches later kernels on its own node only | NumPy keeps that setting where no check looks |
