# ArcGIS's control points were passed over, or misapplied by our advice

Found by a model following a lead on ArcGIS's `.aux.xml`, with files written by hand in that form. A terrain whose control points move it by 100 m stayed where it was,
if the XML had no line breaks. With line breaks it was refused, and the printed `gdalwarp` gave cells of 1 m at (100, 40), in place of 10 m at (500100, 4000400).

## Cause

An element with no text of its own was skipped. And GDAL 3.6 takes ArcGIS's source points, which are map coordinates, for rows and columns.

## Fix

A list counts if it has items. ArcGIS's own points or coefficients are refused with the advice to export the raster from there.

## Test

`a_raster_that_an_aux_xml_moves_is_not_left_where_it_was`, in crates/flood-io/tests/io/gaps_and_systems.rs.
