# A report changed the numbers that it was given

**Found by** a model testing the Python client. About one float in seven was off in its last place, differently alone and on nodes, and a 128-bit seed kept 17 of its 39 digits.

**Cause.** serde_json's default parser is not exact, and a report is parsed once or twice on its way. It reads a whole number of over 64 bits as a float.

**Fix.** The workspace turns on `float_roundtrip`. A larger whole number is refused, with the advice to give it as text. `arbitrary_precision` would keep it, but changes how
every crate's numbers pass through serde, and many readers of JSON would round it anyway.

**Tests:** the two on reports in `python/tests/test_same_bits.py`.
