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
counts only while the array has its file's `encoding`, which arithmetic drops. Otherwise it is in doubt, and refused.

**What it can't know.** Arithmetic in place keeps the encoding, so the attribute is then believed. `valid_range` is ignored, since xarray leaves it in packed units.
