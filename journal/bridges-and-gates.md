# The laws of bridges, gates and flaps

For bridges at a slant and for the sluice's coefficient, this is superseded by [a bridge as one step](bridges-as-steps.md).

## The problem

A bridge could only be built as a culvert, which loses 1.5 velocity heads even when the water is far below its roof. Culverts had no flap and no gate.

The laws have the forms of the HEC-RAS Hydraulic Reference Manual ("High Flow Computations" and "Hydraulic Computations Through Gated Spillways"), which
takes the bridge's sluice equation from FHWA's *Hydraulics of Bridge Waterways*. Only excerpts of those pages were at hand. They confirm the forms and the deck's coefficient.
The values 0.8, 0.5 to 0.7 for a gate, and 0.5 for a bridge's sluice are from memory of the manual. No result was compared with a run of HEC-RAS. [A later check](bugs/solver/a-bridge-passes-more-than-the-published-law.md) confirmed the bridge's values.

## A bridge is a weir with a hole under it

A [weir](sections-and-weirs.md) already limits a face's flux, and its drowned limit has the face's inertia, which stops chatter between nearly equal levels.
A drowned opening has the same head as a drowned crest, so it only adds 0.8 of its area to that sum. The free opening adds to the cap. Below the soffit there is no
limit, so a clear span without piers changes no bit.

| choice | options | reason |
| --- | --- | --- |
| the free opening's coefficient | 0.5 as HEC-RAS has for bridges, or 0.6 as for gates | HEC-RAS switches from 0.5 to the drowned 0.8 when the tailwater touches the soffit, so a rising tail can raise the flow with a jump. Taking the lesser of two laws has no jump. With 0.5 that would be up to 37% under the drowned law, and with 0.6 it is within 25% of both |
| the onset of pressure | at once, or gradually | The drowned law needs 0.56 velocity heads as soon as the water touches. It is blended in over a tenth of the opening's height |
| the deck's coefficient | 1.44, or a weir's 1.705 | One law for all crests. A deck passes 18% more than HEC-RAS's default would |
| the form loss | by each face's own speed, or the water's whole speed | By its own, the two kinds of face on a slanting line would lose different heads, and turn the river |

| measured | along the grid | a channel at 45° | at 30° | at 200° |
| --- | --- | --- | --- | --- |
| drowned coefficient, for 0.8 | 0.794 | 0.789 | 0.751 | 0.802 |
| velocity heads lost, for 1 | 0.99 | 1.00 | 1.16 | 1.07 |

The turned channels were 10 to 20 cells wide, between walls of nodata. A skewed bridge's opening has its line's whole length, as a weir does.

A later sweep held 56 bridges to the law by hand, from gauges 12 m away. Under full pressure, square ones passed within 5% of it. At a skew of 30° the law gave 12 to 17% more than passed.
That is close to 1 / cos 30°, so such a bridge passes about what the river's own width would. In a channel at 30° to the grid it gave 8 to 14% more. The [drag of slanted walls](channels-at-a-slant.md) is
part of that, since the same channel lost 0.2 velocity heads more under a clear span. The rest was not traced.

## A wrong guess: the chatter would be at the soffit

Thirty-two steady rivers, on slopes from 0.001 to 0.02 and with soffits from 0.9 to 1.35 of their depth, all came to rest. But a slow flood on a slope of 0.006
chattered by 1.5% for eight minutes as its level passed the *deck*. A weir begins to flow when the level tops it, but then counts the head of the approach too.
Behind a levee that head is small. Above an opening it was 0.37 m, so the flow jumped. On a deck it now counts only up to half the water's height over it.
The hydrograph's total variation fell from 2.97 times that of a single rise and fall to 1.07.

In fast water a bridge has two steady states, clear and choked, and a flood passes from one to the other with a surge.

## Gates and flaps

A gate's loss is shared among the links like the others, and a shut gate stops them all. So the barrel doesn't slosh against it, and `culverts.csv` reads exactly 0.
The price is that a shut barrel keeps its water. A flap likewise acts at every link.

The added loss is that of a drowned orifice, less its value for a gate that just touches the water. So an open gate changes no bit, and a box with the
default entry loss has a coefficient of 0.8, to within 2% from 5% to 50% open. Borda's loss with Weisbach's contraction was the other option. It tends to 0.63 instead,
which is not what a user of HEC-RAS expects.
