# Runoff down a bank broke the steps

**Found by** a model timing a city that the project had not seen. It redid 50,895 of 177,772 steps, where 0.6.1 redid none. A small canal redid 11,392 of 32,482.

**The cause.** A film runs down a bank that lies nearly along the grid. As the water below nears a terrace, the face down that terrace counts as drowned, grows up to 16 cells wide, and keeps its speed.
All 133 breaks that were traced in the city were in such patches, with 2 to 54 mm of water at up to 3.3 m/s, and signals of up to 53 m/s. The maps hardly showed it: 23 of 1.2 million depths moved by over 1 cm.

**The fix.** What a face gains stands for the current between its stair and the true line. So it passes no more than the current along that line would in a strip one cell wide.

| rule | the canal's steps | redone |
| --- | --- | --- |
| 0.7.0 | 32,482 | 11,392 |
| the strip has the water's whole speed | about 10,000 | 1,100 to 1,300 |
| **it has the speed along the line** | 7,940 | 0 |

The first rule ended all breaks in the city, and took its first 2,700 s from 1,749 to 1,115 processor seconds. But it still lets a film double its discharge. A face that gains g cells lies within 1/g of the line,
so only that share of its own velocity runs along it. The city was not run with the second rule.

Slower water counts as 0.5 m/s. Without that floor, the faces of a lake change their widths as it sways, and a test of a still lake failed.
A task's first fluxes have no cap, since they lack the crosswise speed. They move no water, and feed only that step's advection and waits.

**The test** is `test_runoff_down_a_bank_takes_the_steps_that_its_speeds_need`. 0.7.0 redid 600 to 2,664 steps in those canals.
