# A replaced object was cut to its old length

Found by a model testing inputs in S3. A forecast was reissued, longer, while the command started. The flood ran on the new file, cut off in the middle of a number: 151,500 m³, where the two issues give 68,400 and 729,000.
And a terrain that was replaced after it had been read failed nothing, unlike a local file.

The length came from a listing, and the bytes from later reads. Nothing tied those together.

Each answer names the object's length and ETag. The command now requires the listed length, and the tag of its first read. That needs no `If-Match`, which a server may ignore, and no tag in listings. Nodes check hashes, as before.

Before `run` publishes, it asks for one byte of each object. One with a new tag is hashed again, since the same bytes may get another tag. A server that is away by then fails nothing, as the results are right for the hashes in the report.
A cluster [needs no such last look](../../a-change-that-no-node-meets.md).

Test: `all_reads_are_of_one_version_and_only_other_bytes_fail_a_run`.
