# One inflow without dates took the dates from all

Found by a model testing continued floods. A dated record whose past was revised was refused as mistimed if another inflow had elapsed times.

The scenario noted for each key, not each series, whether its times were dates. Each `Series` now knows its own.
The test is `test_a_dated_inflow_may_be_revised_beside_one_without_dates`, in python/tests/test_flood_studies.py.
