# Telling a lake from a river at a free edge

Found by a model that tested [the fix to outlets](bug-free-outlet-latches-shut.md). It is open. The tests are in python/tests/test_flood_inputs.py.

`Judge::pool` calls the first water a lake if its level varies by 2 mm or less over 16 cells. A lake is held, and gives way only if the scenario has an inflow or a level.

| case | result | 0.4.0 |
| --- | --- | --- |
| A river on 1 m cells that falls by 1 in 10,000, under rain | It is held: 195 m³ leave | 7,357 m³ leave |
| A lake whose depths are rounded to 1 cm | It drains | The same |
| A lake under 8 mm of rain, with a `[[level]]` that never meets it | It drains | It holds at 8 mm, and drains at 12 |

A wider tolerance mends the second and worsens the first. What is left to try: fit a slope to the connected water, and give way only to water that can reach it.
