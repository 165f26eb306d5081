# A service never saw new objects in S3

Found by a model testing the Python client.

A service submitted `s3://radar/frames/*.nc` each cycle. It got 0 m³ of rain where the command got 1,600, with no note. After any `submit`, `ll.flood.run` gave 10 mm for a replaced object of 80. A replaced `latest/rain.csv` was refused for good.

**Cause.** Listings, versions and blocks were statics. They were written for the command, whose process is one call.

**Fix.** They belong to one call. See [one call, one view](../../one-call-one-view-of-s3.md).

**Cost.** Each call lists and reads again, as the command does.

**Test.** `test_each_cycle_sees_the_objects_as_they_are_then`.
