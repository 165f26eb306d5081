# `None` in a member did nothing

Found by a model testing the clients.

`None` takes a key out of a dict. In a member it left the scenario's value in force: 800 m³ for 2,400.

**Cause.** A member can only set keys, and the `None` was dropped.

**Fix.** It is refused where the scenario has that key. It could mean either "none" or "as the scenario", so it is in doubt.

**Cost.** Programs that meant the second must leave the key out.

**Test.** `test_none_in_a_member_is_refused_only_if_it_would_have_to_take_a_value_away`.
