# `Grid::for_each` left old halos

Found by a model testing the APIs. Rain that `for_each` added was missing from the neighbours' halos in the next stencil: 192 for 224, and `verify --recompute` agreed.

**Cause.** Only sweeps and visits wrote a block's rims.

**Fix.** The grid notes which blocks a `for_each` writes, and adds one task for each before the next sweep or visit. A refusal would have been shorter, but the manual invites this use. A list that only reads its
blocks there, as the flood's does, is unchanged. Tasks of a program's own on `Grid::tile` still write no rims, as its text says.

**Test:** `cells_that_for_each_changes_reach_the_neighbours`.
