# A bridge is one step in the level

## The problem

Four known issues had two causes. A bridge was a cap on each face's flux, and its width was a guess.

| case | error of discharge in 0.6.1 |
| --- | --- |
| drowned and skewed by 40°, in a channel at 17° to the grid | −13% in 20 cells, and −24% in 5 |
| a gap of up to six cells in a road at a slant | up to +24% |
| a slanting span under a sub-grid cell | −40% |
| a great fall | +20% against the highway manuals' sluice |

A cap lets no water cross a face against the fall. But on a staircase, a current that is not square to the line has to. [Moving the opening between faces](bugs/solver/slanting-bridges-passed-too-little.md) only went part of the way.

## The rule

The law limits a face's flow less its *drift*: what it passed, as the batch began, beyond its share of the whole. The drifts add up to nothing, so the whole discharge is the law's.
A face whose fall is above the others' passes more, and has a greater drift in the next batch. So in a steady flow the fall is the same at every face.

A prototype in C++, with one step for all cells and the true width given, compared the options:

| option | result |
| --- | --- |
| the drift from the four crosswise faces, with no sums | off by up to 55% |
| the drift from the sum over the bridge | the worst of 11 channels went from −26% to −11%, and to −2.2% once faces reached to slanting walls |
| the same, where the flow is not drowned | It pumps a seiche. So the drift fades out there |

The solver differs from that prototype in five ways.

| choice | reason |
| --- | --- |
| No drift is remembered. The prototype moved half way, a batch late | Restart points and kept states hold nothing new. A visit to each block gives the sums with no lag, and I saw no swing that 0.6.1 did not have |
| The step is still the lesser of the law and the free flow | A clear span changes no bit, and a gap's acceleration at the face is not lost on top of the law |
| A face's share is its own law's discharge over the speed that its fall gives | One formula serves openings, decks, roads and sub-grid strips. By area alone, a deck's flow would go to the deepest faces |
| Up to 64 faces of one opening share a step | The staircase is a matter of a few cells, but a viaduct can have another fall at each end |
| The pieces follow from the terrain | I first took them from the samples. A block that is not awake has none, so the bits would have depended on the blocks |

A sample must have the face's true flux. If it were a few percent high, the drift would grow from batch to batch. So it goes by the kernel's own widths.

Piers lost their head against each face's own flow, which is the wrong way at a face that the current meets from behind. They now go by the bridge's way. Beside a wall their drag also lacked the face's
added inertia, which gave up to 7% too much. With a `form_loss` of 100, the new push swung up to 30 m/s. It now fades out once the piers take over 0.3 of the speed in a step.

## The width

The old guess averaged 41 lines beside the bridge's, and could not say when it was wrong. A gap of 4 m in cells of 2 m gives the same raster from 3.8 to 5.4 m.
Now each end takes all straight lines that part the wall's low cells from its high ones. Their mean is the wall, and their range is the doubt.

I laid 1,500 gaps of 3 to 30 cells at random angles, skews and places, between walls of 3 to 80 cells:

| doubt | gaps | the mean is over 5% off | the most |
| --- | --- | --- | --- |
| under 5%, so not asked | 1,132 | 2 | 8.8% |
| 5 to 10% | 197 | 7 | 8.1% |
| 10 to 15% | 84 | 17 | 11.5% |
| more | 87 | 44 | 28% |

Asking from 10% would spare half of the questions, but the solver's own 3% comes on top. Asking under 20 cells, as first planned, would refuse long walls that the raster shows well, and every sloping bank.
A wall along the grid is taken where it is. It may be half a cell off too, but the whole channel then is, and nobody could draw a test channel otherwise.

Three things went wrong on the way:

- The generated basin's river was asked for its width, since its bank of 3 m falls within one cell of 20 m. A step gentler than 1 in 4 now adds no doubt. So a river of three such cells keeps the raster's own error, which may be 15%.
- A wall that steps back by a cell just past the bridge looked like a steeper straight one, and gave +13% with no question. The doubt now covers each long straight piece.
- A free flow passed 10% too little at one place in 36. The line had cut a stair off the bank, so two faces led into a closed pocket. A drift makes up for that, but a free flow has none. Such faces now give up their share.

On a sloping bank, the higher of each face's two cells would lose about a third of a cell at 45°. So the area is the lesser of the two sections that the cells on each side make.

## Results

Each entry is the number of bridges that are over 5% off the law, and the worst error of discharge. The width is stated where it is asked for. Both columns go by the law of 0.7.0.

| bridges | 0.6.1 | steps | and faces that reach to walls |
| --- | --- | --- | --- |
| 11 drowned, in channels of 5 to 20 cells, at skews of up to 55° | 6, −25% | 2, −7.1% | 0, −4.7% |
| the same among sub-grid cells | 6, −28% | 1, −6.4% | 1, −6.4% |
| 9 between sloping banks | 2, −22% | 0, −1.3% | 0, −2.4% |
| 8 with water over the deck | 4, −25% | 0, −4.4% | 0, −3.5% |
| 10 with piers, by their loss of head | 6, +40% | | 0, −3.6% |
| 40 gaps of 2 to 8 cells in roads, from lake to lake | 27, +24% | 4, +13% | 2, −6.9% |
| 30 gaps of 3 to 16 pixels among sub-grid cells, likewise | 19, −40% | 3, −12% | 4, −5.9% |
| 36 falls of up to 4 m | 22, −21% | 5, −9.9% | 2, −5.9% |
| 20 of those among sub-grid cells | 14, +20% | 3, −6.1% | 3, −6.8% |

The last column also has the fixes for kinks, pockets and piers. The falls that miss are close to critical flow, and I did not trace them, nor the sub-grid channel that does.
Under a tide of two hours, a bridge skewed by 40° is 1.7% off its steady law, as an RMS. Under one of 20 minutes it is 8% off, where 0.6.1 was 14% and a square one is 2.5%.

## What is left

A gap in a road loses head of its own, which the law's 0.8 already includes. With the soffit raised out of the water, most of those gaps lose 1.2 to 1.7 velocity heads, where the exit accounts for one.
That is the 3% by which their bridges are low. Before faces reached to their walls, the worst sub-grid gaps lost 2.4 to 6.5 at their stairs, and the levels there showed the law's fall at the bridge itself.
I did not credit the bridge with the fall in the cells around it, since that would also erase a real bed's friction. A span of 3 m in cells of 4 m is still up to 9% low, which is a known issue.

With banks one cell wide, a channel of seven cells and a skew of 55°, the sections themselves are up to 7% off. In cells of half that size it is under 3%.

## A great fall

The Texas manual and HEC-RAS have two laws: a sluice with 0.5 while only the upstream side is under water, and an orifice with 0.8 once the tailwater is over the soffit.
[An earlier check](bugs/solver/a-bridge-passes-more-than-the-published-law.md) read those values. This time I could open only the start of HEC-RAS's "High Flow Computations", and a vendor's
copy of its text, which gives the orifice for a bridge that is "flowing completely full". No measurement of a real bridge was compared.

**The sluice now has 0.5.** The old 0.6 was a sharp gate's, and left the water upstream too low.

**The switch at the soffit is not taken.** The old test had 6 m²/s under an opening of 1 m, and asked for the orifice with a tailwater of 1.2 m.

- The critical depth is 1.54 m. A tailwater of 1.2 m is supercritical, and sends no signal upstream.
- The sluice needs 7.8 m of energy, and the orifice 4.1 m. So raising the tailwater from 0.5 to 1.2 m would lower the water upstream by 3.7 m.
- The jet leaves at 12 m/s, and is 0.5 m deep. A jump reaches the bridge only from a tailwater of 3.6 m. Below that, the opening does not flow full.

So the lesser law holds. It passes up to 37% less than the manuals' switch would, and never more. Between tailwaters of 3.6 and 5 m it may be low itself, since a real jump already pushes back there.
A long, low barrel can run full and draw more. That is a `[[culvert]]`.

The test keeps both of its cases and its 5%. That of 1.2 m now expects the sluice, and a new one of 5.5 m expects the orifice.

### A second judgement

This is by a model that did not write the change. **The old case of 1.2 m was unphysical for this bridge, and the new test is as strict.**

I could open the start of HEC-RAS's "High Flow Computations", and a vendor's copy of its text on pressure flow. That gives the sluice, from FHWA's "Hydraulics of Bridge Waterways", where only the upstream side
touches the water, and the orifice where the opening "is flowing completely full". I could not open the equations there, nor in FHWA's or the Texas manual. So 0.5 and 0.8 rest on the earlier check.

- The orifice needs a full opening, and a tailwater over the soffit is only a sign of one. Here the sign fails. At 1.2 m the tailwater has a Froude number of 1.46.
- Even a full opening would not do. Its 6 m/s, 1 m deep, has a conjugate depth of 2.25 m, so it sweeps a tailwater of 1.2 m away. That holds whatever the jet's contraction is.
- The old two cases together asked that a higher tailwater lower the water upstream. The solver's energy there never falls: it is 7.74, 7.74, 7.75, 7.78, 7.81, 7.92 and 8.41 m, at tailwaters of 0.5, 1.2, 2, 3.6, 4.5, 5 and 5.5 m.
- The tolerance, the flow and the first case are the same. The case of 1.2 m is kept, and the orifice is now tested where it rules.

Two limits remain. The case of 1.2 m now checks our choice, and not a manual: HEC-RAS's switch would put the water upstream about 3.7 m lower. And from 3.6 to 5 m the opening is drowned, so the published law is the orifice,
with 6.5 to 7.9 m of energy. Ours is up to 1.3 m higher, which passes up to 17% less at one head. No test covers that band. The error is on the high side upstream.

## Piers beside walls, in sub-grid cells

The same model found that such a flood's depths differed by 4 mm between sizes of blocks. The piers read a face's added inertia, which the loop for walls stored only for plain cells. So they got that of whichever patch came before.
