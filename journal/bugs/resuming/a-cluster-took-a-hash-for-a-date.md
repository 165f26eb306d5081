# A cluster took a hash and a date for equal

Found by a model reviewing the design. A resume gave 380 for 200 or 400 after a file had grown past 64 MiB, or when the program had asked only for its length.

**Cause.** The coordinator passed versions of unlike kinds, and agents sent a measured file as merely present.

**Fix.** Unlike kinds refuse. So that every try picks the same kind, it now goes by the length alone. A measured file counts by its bytes, since its time differs between machines' copies.
The comparison stays the coordinator's, which sees no files. To share `run`'s, hosts would need the earlier notes. So a cluster still misses a file of over 64 MiB that is edited with its length and time kept, and a new time alone.

**Cost.** Agents hash up to 16 GiB for 1, measured files too.

**Test:** `test_so_does_a_cluster`.
