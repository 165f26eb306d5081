# "Any one zone may go" ignored machines without a zone

Found by a model testing the admin's commands. The only voter had no `--zone`, the status said that any zone may go, and that machine's loss stopped the cluster.

Placing copies already took such a machine for a zone by itself. Only `zone_views` left it out. It now judges those machines too, and lists one
under its own name when it is needed. Listing all of them would have given 999 rows to a cluster in which one machine names a zone.

**Test:** `a_sole_voter_without_a_zone_is_not_said_to_be_dispensable`.
