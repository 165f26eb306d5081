# A system in a file's own attributes was ignored

**Found by** a model testing the clients and connectors. Rain in UTM 33 over a terrain in UTM 32 came from 440 km away: 0 mm for 50.

**Cause.** Global attributes were not read, and a variable counted as a mapping only by three attributes.

**Fix.** With no other mapping and no longitudes, the system of the file, of a Zarr group or of a variable with no data counts. It is read like any mapping.

**Cost.** None.

**Test.** `test_a_system_counts_wherever_the_file_states_it`.
