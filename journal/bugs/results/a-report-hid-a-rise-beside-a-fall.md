# A large report hid a rise beside a fall

**Found by** a model testing options, catalogues and coasts. A rise of 0.20 m beside a wall showed as a fall of 0.50.

**Cause.** A pixel kept the value that was furthest from 0, though the page says the greatest.

**Fix.** It keeps the greatest.

**Cost.** A fall that is narrower than a pixel is not shown.

**Test.** `a_large_map_keeps_its_narrowest_river_and_a_rise_beside_a_fall`.
