# The frame test knew one protocol

**Found by** CI, in a property test that fails in about one run of six.

**How it showed.** A test flips bits in a frame's header and expected an error every time. It read a message when the flip was 7 in the first byte.

**Cause.** That byte is the protocol's number. The build speaks 12 and, for upgrades, 11, and 12 xor 7 is 11. The damaged frame was a good frame of protocol 11.

**Fix.** Only the test changed. If the first byte names a protocol that the build speaks, the test requires the very message that was sent. Any other damage must still be an error.
It passes the case that failed and 20,000 new ones.

**What it leaves.** A frame has no checksum of its own, so the parser can't tell this flip from a frame of protocol 11. The test's message has one shape in both protocols; a message with a field of protocol 12 is not covered.
