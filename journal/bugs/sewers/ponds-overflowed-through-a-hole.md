# Ponds and outfalls overflowed through a small hole

Found by a model testing the sewers. With `opening_m2 = 0.05`, a pond stood 4.1 m over its top, and a pump gave 1.59 m³/s for 2.5.

**Cause.** Their opening was four times `opening_m2` plus their links.

**Fix.** Only an open junction has an opening. Any other node gives up at once whatever stands over both its top and its street. A weir along a pond's edge would have needed a shape that the file doesn't give, and SWMM has none.

**Cost.** None.

**Tests.** `only_an_open_junction_has_an_opening`.
