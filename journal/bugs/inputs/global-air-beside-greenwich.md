# Global wind and pressure were wrong beside Greenwich

**Found by** a model testing options, catalogues and coasts. With longitudes from 0 to 360, a pressure at 0.1° W tilted a lake by +11.5 mm for -11.5.

**Cause.** The pixel beyond the seam was outside the window that is read, and its index was clamped into that.

**Fix.** On a whole circle, a window that has the first or the last column takes all columns. The clamp remains for places off the terrain's grid. Two windows would read less, but a band of a few rows is small.

**Cost.** Such a band may have no missing value anywhere round the globe, as for a terrain across the seam.

**Test.** `test_global_wind_is_the_same_on_both_sides_of_its_first_longitude`.
