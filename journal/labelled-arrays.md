# Labelled arrays and tables in a dict

A dict's arrays were taken as bare numbers. But arrays of xarray and tables of pandas say where they lie and in what unit, and the same data in a file was converted. The two differed with no word, by up to 3,600 times.

| option | for | against |
| --- | --- | --- |
| Refuse anything with a label | simple | Most labelled arrays were right, and their programs must keep running |
| Convert in Python | no change of format | A second set of rules for units, headings and dates, which would drift from the files' |
| Write each as NetCDF | the files' very rules | It needs a library that we don't depend on, and only rain may be NetCDF |
| **Hand the labels to the files' readers** | one set of rules | Version 2 of the array's format |

A table becomes a CSV file in memory. An array's unit goes into its head, and an array with no unit keeps version 1. So `unit` in the scenario overrules it, and refusals print the same remedies.
Python settles only what no file's reader can see: which dimension is which, masks, markers and packing.

**Coordinates** that are the terrain's centres, in either direction, give the terrain's own transform. One that is worked out from 32-bit coordinates would be off by up to half a metre. Other even coordinates give their own,
and the reader checks that they cover the terrain. Whole numbers from 0 or 1 still only count.

We feared that the CSV reader would refuse many tables that had worked. Of 15 plain pairs of headings it took 11, such as `t,q` and `flow,time`. It refuses `a,b`, `time_s,upper`, and dated values with no unit, each with a remedy.

**What we got wrong first.** A model that tried to break this found three new faults. Sorting a dict's keys, for tokens, reordered `reduce`, and gave a median of maxima. xarray keeps `units` through arithmetic, so `feet * 0.3048` was converted again.
And an array on the terrain's own coordinates was refused or moved if a `Raster` had put the terrain elsewhere. Now `reduce` keeps its order, and such an array lies on the terrain. An attribute that would change the values
is in doubt, and refused. At first it was believed while the array had its file's `encoding`, which arithmetic drops. But `*=`, `.values = ...` and `copy(data=...)` keep that,
and rain was then 25 times too heavy. So no array of xarray or pandas is trusted to convert itself. The cost is one key, such as `unit`, for an array that is straight from a file. Arrays of Zarr and HDF5, and quantities, are still converted.

`full_like(terrain, 0.03)` has the terrain's metres, and was refused as a roughness. A length is now ignored where none could be meant. On rain and infiltration it is still refused, since it may be a total.
The tests are `test_a_unit_is_in_doubt_however_the_values_were_changed` and `test_an_array_made_like_the_terrain_has_no_unit_of_length_where_none_could_be_meant`.

**What it can't know.** A marker such as `_FillValue = 0` is believed, even if the array has it from another. `valid_range` is ignored, since xarray leaves it in packed units.
