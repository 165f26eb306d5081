# A slow upload was deleted as it arrived

**Found by** a model testing the operator's tools. With 100 MB of tiles and 135 MB free, `submit` gave up: "the cluster keeps losing the files that it was sent".

**Cause.** Files that no run needs may take only half of the free room, and the leader couldn't tell a live upload from an abandoned one.

**Fix.** The client asks about its files every 10 s while it sends, and they are spared until a minute after its last word. Arrivals are no such sign, since one large file can take hours.

**Test.** `an_upload_that_fits_is_kept_for_as_long_as_its_client_is_heard`, which was an expected failure.
