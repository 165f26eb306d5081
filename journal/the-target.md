# The target on 64 machines

## The questions

One machine has rehearsed [the city](rehearsing-the-city.md), the three faults and the catalogue, each on a small scale. Only 64 real machines can answer these:

1. What does the city of 105 million cells take with no option and no trace, from its files to verified maps?
2. With a tenth of the machines at half speed, a rack on notice and a machine lost at 80%, are its maps the same, and how much longer does it take?
3. What does a catalogue of 5,000 events take, with and without those faults, and are its maps the same?
4. How does a smaller town's time fall from one machine to sixteen, beside 0.6.1's on one, and what do the forecast and the lowland take? The same machines answer that in a few minutes, as separate clusters side by side.
