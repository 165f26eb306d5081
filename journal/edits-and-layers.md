# Edits of the ground, and tables from a layer

## The problem

Four jobs were tried as a consultancy would do them. Each needed a script to dig a basin, and another to turn an asset layer into `[[culvert]]` tables.

## A layer becomes ordinary tables

| option | for | against |
| --- | --- | --- |
| each kind of table learns to read a layer | types are known | ten readers, and each later key must be added twice |
| **write each feature as the TOML that a user would have typed, and read that** | one piece of code. Every rule and refusal holds for layers too, and so does each later key | the text is written and parsed once more |

The keys of a kind come from its `Deserialize` (`serde-aux`), so no list is kept. That matters since an attribute with a key's own name counts, and all other attributes must be ignored.

**Errors name the feature with no new state.** Every refusal already takes a span of the scenario's text. A feature's values get a span that starts at the `file` key and ends beyond the text, by the feature's number.
The alternative was to pass a feature's name through some sixty calls.

**Attributes are text until their key is known.** A GIS keeps `007` as a name or a number, and a flap as `Yes`, `T` or 1. Only `name`, `kind` and `flap` are special. Anything else is a number if it reads as one, and else a file's name.
So `0,6` is refused as text, and never taken for 6.

**What is off the terrain.** An asset layer covers a county, so refusing it would refuse ordinary input. Such features are left out and counted. Inflows, levels and boundaries are not: the first would be lost water, and the others are often drawn just outside the raster.

The command reads the file, and the nodes get the placed features as an extract, as with polygons. All members share one reading of it.

That was not enough. Laying 10,000 culverts and 10,000 weirs on 4 million cells takes about 1.3 s, and each member did it again: 20 members took 52 s before their first step, in a development build.
Now a member that differs only in its rain, soil or roughness takes them from the first of its kind. That made it 7 s. Each still holds its own copy of them.
Bridges are laid in quadratic time: 10,000 took 10 s.

## Edits

They are a step on the terrain's raster, so each node edits only the windows that it reads, and no edited terrain is ever written. An edit gives the bits of a terrain file that was edited in GDAL.

**Narrow lines.** By centres alone, a line under a pixel wide leaves gaps, and a ditch under 1.41 pixels is dammed at each corner. I first meant to refuse such widths. But the right width then depends on the raster, which the user may change.
So a line also takes each pixel that it passes through. That is a hexagon for each segment, the sweep of a pixel along it, and goes through the same painter as all polygons.

**First depths rode on the edits.** A model that tested this raised a bank by 2 m in a still lake, and got 4.5 m/s: the lake's depths stood on top of the bank. I had taken the edited terrain for the bare one.
Edits now count as buildings do, by [the same rule](first-depths-and-roofs.md#depths-under-a-building).

**A design raster** goes through the terrain's own checks of units, datums and undeclared zeros. A design file filled with 0 around its site would otherwise dig a pit there in silence.
It is sampled under each pixel's centre. A mean would be better for a much finer design, and is not built.
