# Reordered weirs lost a breach's slow fall

Found by a model testing the clients. A run went on while [a drowned bank](../solver/a-drowned-bank-splashes.md) was falling, with its weirs in another order. The bank went at once, and a lake at 7 m splashed to 8.45 m.

The state knew a slowed breach by its start and its weir's place in the list. It now has `paces.bin`, with each notch's start and place on the grid, and a breach takes the pace of the nearest that began with it.
An older state's `slowed.bin` is still read, and goes by the start alone if its weir has moved. It can't tell two breaches of one time that have changed places.

The test is `test_a_drowned_bank_keeps_its_pace_in_a_continued_run_whose_weirs_are_in_another_order`.
