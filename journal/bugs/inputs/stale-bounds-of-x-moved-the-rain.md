# Stale bounds of x moved the rain

**Found by** a model testing the clients and connectors. After xarray's `coarsen`, or a shift of x, it rained 19.5 and 52.5 mm for 30.

**Cause.** Each pixel's first bound was taken with no check.

**Fix.** Bounds must hold their centre and meet each other, to a quarter of a pixel. That allows for rounding in 32 bits.

**Cost.** A shift of under three quarters of a pixel still passes, as a centre may be anywhere within its bounds.

**Test.** `test_bounds_of_x_must_fit_it`.
