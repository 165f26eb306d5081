# A river's mouth is a rule, and any other inflow states its edges

Largely superseded by [boundaries that the scenario states](stated-boundaries.md).

## The problem

The [first rule](flood-edges.md#where-a-river-enters) guessed which edge an inflow within 1 km came from, by its peak, the
median of nine cells inward, and whether the outline had another way out. On Missoula, 900 m³/s at the Clark Fork's lowest
cell lost this share back through the east edge in 90 minutes, while the summary said that the edge was closed:

| cells between the inflow and the edge | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| the guess | 0.3% | 9.7% | 20.4% | 11.7% | 7.8% |
| the rule | 0 | 0 | 0 | 0 | refused |

As a line two cells inside, 647 m³/s arrived 2 km down. Now 899 do. The sides of a sea had a guess of their own, with three
cases for each side. Both were in one file of 238 lines, which is gone. The rule and its refusals are longer than that,
mostly because they follow the outline face by face, and print lines that can be pasted.

## The rule

An inflow within three cells of the outline is a mouth. Its whole side is a wall under 30 m above its bed, and so is the
outline round each corner as far as the divide. Any other inflow is refused until `edges` is written. So is a mouth whose
wall would shut the lowest way out, which is how a tributary at the outlet looks.

## Options

Those without numbers were set aside on a counter-example, and not built.

| option | why not |
| --- | --- |
| a wall as high as the peak needs, 2 + 0.5·Q^0.4 m | A forecast with a higher peak moves the wall, and so changes the past of a continued run. The peak now decides only whether a scenario is refused |
| a wall that ends at the first bank | An island on the edge is a bank, and the river runs out by its other arm |
| a wall that ends at the first lower ground | A side channel or a polder beside the mouth is lower |
| the outline as it is seen from the four edges | A ragged margin has faces that no edge sees. The outline is traced as a ring |
| **always leaving the low half of the way out open** | Built. A tributary on the side of a noisy plane lost 4 to 8% by its own edge, far downstream. The way out now reaches onto the mouth's side only behind a bank, and the loss is 0 |
| **no mouth if the edge is 2 m above the inflow** | Built, to keep the banks of a narrow ditch from counting. It refused the Clark Fork one cell inside, where a pit lies 2 m under the edge. The limit now allows for a slope of a tenth |
| `edges = "free"` opens a mouth too | Scenarios that spelled out the default would start to leak. A `[[boundary]]` opens it |

## What it costs

A wall that ignores the peak is wider. On `examples/basin.toml` it grew from 1.5 to 2.7 km, and holds back 14,500 m³ of rain
that ran off westward, of 18.4 million that fell. A second, higher outlet on a mouth's own side is walled too. The summary
gives each wall's ends.

## The other guesses

- A level is a sea only if the terrain rises from it and none of the outline is lower. If any other level covers a free
  part of another edge, the scenario has to state its edges.
- A lake that is fed, and covers part of a free edge, is refused unless a way out is named. It used to run if there was a
  higher way out, and rose to that.
- The outlet's valley ends 5 m above its floor, and no longer at a height that follows the peak.
- A bed that rises outward is still a wall. That is local, and is what terrain that went on would do.

## Where water left

The ledger has each side's volume. The stretches come from the cells' greatest depths at the end, in 256 parts of a side, less
the walls. Volumes for each stretch would need a sum in the kernel and a new format for kept states, so there are none.

## Checks

59 scenarios were run beside the guess: Missoula's two rivers moved along and across their edges, planes with and without
noise, and discs and strips of terrain in nodata at six angles. None loses water by its mouth's side. Twelve hours of the
Clark Fork on six nodes, with one of three stand-in machines killed and its disks deleted at 47%, gave the same bytes in every map and table
as a sequential run.
