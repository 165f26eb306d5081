# Where a flood's time goes on separate machines

## The questions

One machine of 32 cores can stand in for eight small ones, and no more. These need real ones:

1. What does c6fac59d take on one machine of 8 cores for `town`, `lowland` and `outlook` at scale 16? The goals are ratios to that.
2. On sixteen such machines, and on 64 for the city of 105 million cells, what do the workers wait for, and how far is that from the limit?
3. After the redesign of rounds and ensembles, what is left?
