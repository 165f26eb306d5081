# `cluster init` at several agents made several clusters

**Found by** a model testing the operator's tools, in 2 of 7 tries, and each time if one agent answered late.

**Cause.** An agent asked the others whether they had a cluster, and got no promise.

**Fix.** An agent says that it is founding from before it asks until it is done, and gives up if another says so. Of two, at least one hears the other. Each try begins after a random pause of up to 0.1 s, which breaks ties.
Letting only the least agent of `--join` found would fail if that one has `--no-vote`, or if the lists differ.

**Test.** `init_at_several_agents_at_once_makes_one_cluster`.
