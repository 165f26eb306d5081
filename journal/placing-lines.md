# Placing lines, and rasters whose labels leave doubt

## The problem

A GeoJSON's `crs` was ignored, so a levee on ED50 lay 218 m from its place on an ETRS89 terrain, with no message. Longitude
and latitude, the only system that RFC 7946 allows, was refused, and so was a line in two parts. A suction raster in
centimetres was read as millimetres. A nodata value of 2.2250738585072014e-308 was compared in single precision, where it is 0.

## Which system a line is in

A stated `crs` counts. With none, the standard says degrees and the last release said the terrain's x and y. Both readings
are tried, the one that lies on the terrain counts, and a line that lies on it both ways is refused.

## Datums

`proj-core` takes a point to the terrain's datum, and the projection that already judges the terrain's scale does the rest.
So a `.prj` with no code works too, by its datum's name. It was compared with GDAL 3.10, without grids, on one point in
longitude and latitude at the middle of each of 5,313 projected EPSG systems, with 10 m cells. These are the terrains named by code:

| rule | within 1 cm | within 5 m | further | refused |
| --- | --- | --- | --- | --- |
| the accuracy of the selected shift is within half a cell | 3,632 | 465 | 139, up to 336 m | 1,077 |
| the same for the shift that was used, whose area must hold the terrain | 3,600 | 464 | 53 | 1,196 |
| the same, with the library's `require_exact_area_match` | 3,593 | 464 | 53 | 1,203 |
| **the second, and no shift by a grid** | 3,600 | 456 | 2 | 1,255 |

The first rule trusted the library too far: given an area, it still picks a shift for another part of the world if it has no
other, and it may fall back from the one that it selected. It also carries Canada's grid for NAD27. That is probably nearer the
truth than GDAL without it, but a line should come back where its author's program had it, so those are refused.
The last two, EPSG:20824 and 22033, use a shift that the registry rates at 1 and 3 m, and GDAL chooses otherwise. That was not traced.
Half of the refusals are datums with no shift to WGS 84 in the registry, and 44 are distorted terrains. A refused line gets the `ogr2ogr` command.

Datums that the registry takes for one, such as NAD83 and WGS 84, pass whatever the cell size. Their stated accuracy of up to
4 m would refuse every lidar terrain, although the program that wrote the line made the same assumption.

Refusing every real shift was the simpler choice. It would refuse ordinary lines on the British, Dutch and Swiss grids, which
agree with GDAL to a millimetre.

## The same on every processor

Both libraries call the system's sines and logarithms. With glibc's FMA and AVX routines turned off by `GLIBC_TUNABLES`, 2,007 of
2,000,000 coordinates in five systems changed, by up to 6 nm.

| option | outcome |
| --- | --- |
| **round to a thousandth of a map unit** | 0 of 2,000,000 differ. By the sum of the raw differences, about one in 1.4 billion would, by one step |
| also refuse a value near a step's edge | not built. It never differs, but a margin of 0.1 µm would refuse a third of lines with 1,000 points |
| define `sin` and the others in the command, from the `libm` crate | not built. It changes the whole process, and link-time optimisation may undo it in silence |
| write the projections here, on `libm` | not built. It is exact, but repeats the libraries, for some thirty methods |

No rounding can be exact, as some value always lies on an edge. The edge is not at half a step: coordinates with four
decimals would come back exactly on it one time in ten. Rounding also brings a line that was drawn on cell centres back onto them.

## What the libraries do that the reader had not allowed for

| library | what it does | mend |
| --- | --- | --- |
| `tiff-reader` | reads a Windows letter as three bytes, which moves every later key's text | the text gets its length back |
| `proj-core` | finds datums without punctuation, so CH1903 is CH1903+ | that name is looked up here |
| `proj-core` | has one name for NTF from Paris and from Greenwich | a name counts only at Greenwich |
| `geotiff-core` | gives angles as stored, which may be grads | converted. GDAL 3.6 writes degrees and names the grad, so such a file beside one with a code is refused |
| both registries | lack some codes, whose unit was then taken for the metre | refused unless the file states the unit |

## Labels

One function now gives the unit of any raster, where terrain and the other layers each had their own and three kinds had none.
Metadata named `units` that was not understood used to be skipped, so `dBZ` was rain in mm/h. A description gave a unit if it had no
digit, so `dem_ft` was feet and `dem_2019_ft` metres. Now only a unit in closing brackets counts, and any other mention is refused.

An `.aux.xml` overrode a TIFF, as in GDAL. But it outlives the file that it was written for, and nothing tells a correction from a
leftover, so a contradiction is refused.

Refusing every terrain with zeros and no nodata value would refuse test beds and coasts. Such zeros are refused only under a
cliff, by the test that other markers already had. A collar of zeros around land lower than 50 m still passes.
