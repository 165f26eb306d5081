# Open bugs of programs and floods

These are open in 0.6.1. [The README](../README.md#known-issues) names their tests, and lists the other open bugs.
Only one assertion of each may fail, so a broken set-up doesn't pass for the bug.

## Left by those who made the fixes

| what happens | found by a model testing | cause |
| --- | --- | --- |
| Undeclared zeros with a low, winding rim are a sea | the README's limits | [Their shape is that of a coast](bug-zeros-round-a-clip-were-a-sea.md) |

## Once called limits

A model that read the history found these. Each gives a wrong answer with exit code 0.

| what happens | cause |
| --- | --- |
| Kernels' undeclared state differs between nodes | No node sees a C global or what a handle points to. [No check by samples can close this](undeclared-state.md) |
| An outlet with no `slope` has a wrong depth below rough ground | [The slope is estimated from the bumps](bug-rough-ground-misled-an-outlet.md) |
| A pond leaves by a free edge at its valley's upper end | A bank near the edge looks like [a ridge before a gully](stated-boundaries.md), which must drain. Nodata that joins the border is outline, and the ground falls towards its sides |
| A level on an edge misses a hidden bay, or floods a polder through a notch | It takes the first cells that are seen from that edge. The terrain doesn't say which nodata is sea |
| A channel between walls at a slant is up to 13% too deep | [The stepped walls drag](channels-at-a-slant.md) |

**Wrong turns.** The first outlet had rough ground beyond the clip too. It was up to 0.45 m off, but as much with the right `slope`: that error comes of the terrain that is missing.
The worst of 136 showers was 4.5% off against steps of 0.01 s a metre, but there the reference was wrong, and steps ten times shorter agreed with the default. Seed 18 keeps its error at all three lengths.

## With no test

- A state that 0.6.0 kept, with water in a notch that it cut too far, can't be continued.
- The tests cover a saved process id but not a saved, cached draw.
