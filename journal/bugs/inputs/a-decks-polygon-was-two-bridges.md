# A deck's polygon was two bridges

**Found by** a model testing options, catalogues and coasts. It reported 0.1 m³/s for 16.2, and the river was 1.28 m deep for 1.18. A polygon as a section read 0.

**Cause.** Any ring counted as a line, and a ring crosses a river twice, in opposite directions.

**Fix.** A polygon is refused as a layer's bridge, section, culvert or pump. A bridge's closed line is refused however it is given. A section's closed line stays, since it measures the net flow into an area. Taking a polygon's long axis was rejected: a wide road over a narrow stream has it the wrong way.

**Cost.** Such layers must be drawn as lines.

**Test.** `test_a_ring_is_no_way_across_a_river`.
