# Zeros round a clip, or in a missing tile, were a sea

Superseded by [stated-zeros-and-slopes](../../stated-zeros-and-slopes.md).

Found by a model testing the README's limits. Only 13 of 50 mm of rain stayed on a closed polder at 3 m.

## Cause

[A first rule](zeros-beside-low-land.md) refused any land that ended in a step. It [was deleted](../../one-rule-of-cover.md) because it refused real coasts, which left no rule under 5 m.

## Fix

scenario/zeros.rs asks for three things together. Most of the rim is a step to which the land's slope doesn't lead. The land is uneven along it, unlike a test bed's walls.
And the zeros have three corners of the grid, or a rim that is straight along it, or one that is mostly 5 m high. A level plateau with a curved rim counts too.
A coast with a winding dune passes. An island with a quay all round and a square harbour are in doubt, so they are refused, although the old test wanted them accepted. An array's refusal now has a remedy that an array can follow.

The first version refused a broad sill in a flume, just as the first rule's had. A model testing the fix then had pitched roofs, a levee and a channel refused.
Land that slopes only one way now counts only as one large piece. A cliffed coast and a steep island are still refused.

## What it can't tell

A low, winding clip that leaves two corners of the grid on land is just like a coast. A missing tile passes if most of the zeros' rim is a true shore. Of a terrain of over 4 million cells, only that many are looked at.

## Tests

`test_zeros_at_which_land_is_cut_off_are_refused_with_both_remedies` fails on 0.6.0. `zeros_are_ground_unless_the_land_is_cut_off_round_a_clip_or_along_a_tile` has eight that must pass.
