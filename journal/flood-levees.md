# Levees: sides, joints, banks and drowned gaps

A weir is laid on the faces between the centres that its line parts. Four kinds of wrong answer came from that, all with
exit code 0: water poured in behind a levee, a breach that stayed shut at a joint, one that stayed shut on a bank, and a
drowned breach whose afflux depended on its place in a cell.

## A point's side

A cell is wholly on the side of its centre. The rule is the nearest centre that the point can see without crossing a line.
That agrees with the faces only if a centre *on* a line has the same side in both. Ties were broken by the order of
drawing, so a diagonal through centres had other faces when reversed. Every line is now moved by (1, 0.618) millionths of
a cell. A test compares 45,000 points with the parity of a ring's faces.

An inflow line across a levee was going to fill "the side with the lowest cell". That is a guess, and picks a polder that
lies below its river. It is refused, but for a stub of under a cell.

## Joints

The sound weir shut the gap because each line was lengthened to take in a centre that it ended on, so both had that
face. Only free ends are lengthened now. Looking for more of the kind found four others:

- The gap's place was a share of the line's length, applied to the faces' length, which differs by up to a cell.
- A gap at a ring's first point, or at a joint, was pushed back along its own weir.
- A corner that pokes between two centres has the same face twice, with both cells outside. A gap there opens nothing.
  Such pairs now count for no width.
- Ends 1 m apart left a whole face open or none, by chance. Within a quarter of a cell they are joined, and up to a cell
  they are refused.

Opening every weir on a gap's faces is simpler than the rule that stands, but would take a second levee 6 m behind with
the first. Refusing every shared face would refuse overlaps and oblique junctions, where it is plain what is meant.

## Banks

Three designs were weighed, and only the last was built.

| design | why not |
| --- | --- |
| a bed that falls during the run | the ground is never sent or saved, and every level in the results would need a time |
| cut the notch at time 0, and let the weir hold | a short weir that is off the bank's middle is passed round its ends, through the notch's sides |
| cut it at time 0, with a crest on each of its faces at the old height | built: nothing passes before its time. The notch stores a little water early |

With no `crest_m`, "the ground" may be the bank's top or its foot. That is refused, with the foot's height to type.

## Drowned gaps

The first guess was that two part faces lose more than one whole face. The real cause was ringing. The drowned law goes as
√ΔH, so its slope has no bound at small heads, and as an explicit limit it is unstable. Each trough cut the velocity, which
then came back only by inertia, and that ratchet was the extra afflux. The limit now solves the law together with the
face's own inertia, in closed form. A steady flow has the same law as before.

1 m/s through a gap in 3 m of water, on 10 m cells, at six places each. One velocity head is 0.051 m.

| angle, width | afflux before, m | swing before | afflux now, m | swing now |
| --- | --- | --- | --- | --- |
| 0°, 4 m | 0.115 to 0.191 | 178% | 0.054 | 1% |
| 0°, 9 m | 0.077 to 0.293 | 108% | 0.089 to 0.090 | 0% |
| 0°, 30 m | 0.096 to 0.161 | 42% | 0.094 to 0.096 | 0% |
| 20°, 9 m | 0.061 to 0.295 | 192% | 0.059 to 0.083 | 1% |
| 20°, 14 m | 0.070 to 0.286 | 166% | 0.069 to 0.086 | 0% |
| 45°, 9 m | 0.157 to 0.265 | 213% | 0.056 to 0.059 | 0% |

A second change is in those figures, and was not measured alone: one end of a gap goes to a cell's corner. It is needed
because a face that is wide open is ruled by the momentum equation, which loses 1.8 velocity heads in a contraction,
and a narrow part by the law, which loses one. That difference is what is left at 20°.

A face that was wholly breached used to have no limit at all. At 45° it stands for 7 m and passed the flow of 10. Only a
weir that is wholly gone has none now.
