# A bridge passes more than the published law

Superseded by [a bridge as one step](../../bridges-as-steps.md#a-great-fall), which takes 0.5.

Found by a model checking the laws against their sources. Over a low tailwater, openings of 20% to 100% of a channel's width passed 0.55 to 0.62 times A·√(2g·(E − Z/2)). The published coefficient is 0.5, so the water upstream was too low.

| law | source | published | ours |
| --- | --- | --- | --- |
| sluice | Texas Department of Transportation, Hydraulic Design Manual, chapter 9, "Pressure Flow Method" | 0.5 | 0.6 |
| drowned orifice | the same, and Austroads' Waterway Design as the TUFLOW forum quotes it | 0.8 | 0.8 |
| deck | HEC-RAS Hydraulic Reference Manual, "Weir Flow Coefficient" | 1.44 for a typical deck, and 1.66 for a road | 1.705 |

I could read only excerpts, and found no worked case or measurement in them. So this checks the laws, and no real bridge.

## What failed

The manuals jump from the sluice to the drowned law once the tailwater touches the soffit. [The solver takes the lesser of two laws](../../bridges-and-gates.md), which has no jump.

| attempt | outcome |
| --- | --- |
| **0.6, as now** | A fifth over the sluice, and up to a quarter under the drowned law. With a tailwater of 1.1 and a depth of 2 openings' heights, the coefficient was 0.68 for 0.8 |
| 0.5 | It meets the sluice within 2%, but is up to 37% under the drowned law. That only moves the error, and changes a documented law |
| from 0.5 to 0.8, as the tailwater rises by half the opening's height | The cell below a narrow span is too deep, I believe because its jet has no speed. One span passed 17.0 to 19.4 m³/s, by its angle to the grid |
| 0.6, rising to the drowned law as the tailwater goes a tenth of the opening's height over the soffit | It meets the drowned law. But 9 of the sweeps of narrow spans, whose flow is free, then miss their law |
