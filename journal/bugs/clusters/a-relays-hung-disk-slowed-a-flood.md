# A relay's hung disk slowed a flood to a crawl

**Found by** a model testing the operator's tools. Ten machines read 89 MB of radar, and the disk hung on one that passed it on. The run advanced once every 20 s.

**Cause.** The relay says `Wait` for 20 s and then refuses. Only a silent relay was passed over.

**Fix.** One that refuses after the asker's patience is passed over too, for a minute. A quick refusal costs nothing, and still doesn't count.

**Test.** `a_relay_whose_disk_hangs_is_waited_for_only_once`, which was an expected failure.
