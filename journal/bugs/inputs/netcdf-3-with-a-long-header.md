# NetCDF 3 with a long header was called damaged

**Found by** a model testing the clients and connectors. A `history` of over 64 KiB was enough.

**Cause.** The library reads 64 KiB, and reads on only after one kind of error. An attribute that crosses that end gives another.

**Fix.** If a NetCDF 3 file fails to open, it is opened again, and the library's first read gets up to 64 MiB. A patched copy of the library would be more to keep.

**Cost.** Such a file is read that far by each process that opens it.

**Test.** `test_netcdf_3_may_have_a_long_header`.
