# What the fixes of 0.6.1 cost

We ran release builds of 0.6.0 (922f9b82) and of f79ccea2 in turn, three times each, on 32 vCPUs of an AMD EPYC. Every job had `--nodes 8 --machines 4 --save-every 2`.

- The flood is `terrain = { seed = 7, rows = 2400, cols = 2400, cell_m = 10 }` for 5,400 s, with 120 mm/h in the first hour.
- With a loss, node 3 is killed just after the first save.
- The Python program is `examples/python/heat.py --size 2048 --steps 2000`.

| seconds | 0.6.0 | with the fixes |
| --- | --- | --- |
| flood | 15.9, 14.8, 14.9 | 15.5, 14.4, 14.6 |
| flood with a loss | 15.5, 15.3, 15.0 | 15.3, 15.1, 14.7 |
| Python | 8.1, 6.8, 6.6 | 7.8, 6.9, 8.2 |
| CPU time of all three | 1,022, 986, 966 | 1,010, 966, 965 |
| the vCPUs' waits for their host | 5.6, 1.0, 0.3 | 5.6, 0.4, 0.3 |

The floods take as long as before. The Python program's median is 15% longer, but the two ranges overlap, and three runs can't tell that from noise.

Each build gave one `tiles.jsonl` for all its floods, with or without the loss. The two builds' files differ, probably by the new rule for free edges: in a smaller flood of this kind, no greatest depth moved by 1 cm. The Python program's was the same under both.

**An earlier figure misled.** With fccc25eb the floods took 19% longer and CPU time rose by 5%, which we blamed on the check of packed tiles. But the vCPUs then waited 100 to 400 s a round for their host, and most during the new build's runs.
That check is still there.

Not measured: outside stores, programs that print much, and pure kernels that now wait at their call.
