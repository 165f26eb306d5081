# Where backups go

## The problem

A lost machine's nodes read their saves from their backups' machines. Scattering the backups over more machines makes
that faster. But every pair of machines in which one backs up the other is a pair whose joint loss destroys a save.

## The options, worked out

These figures are calculated, not measured. Machines fail independently, each once in 30 days. A loss is fatal if a
partner fails before the copies are made again: 10 s to notice, plus the machine's saved bytes at 1 GB/s from each
machine that it is scattered over. Fatal losses a year are 2 x pairs x window / (30 days)^2 x 1 year. A run of 160 GB on
150 machines has about 1 GB a machine; 16 GB stands for a heavier one.

| layout | scatter | window, 1 / 16 GB | 100 machines: pairs | a year, 1 / 16 GB | 600 machines: pairs | a year, 1 / 16 GB |
| --- | --- | --- | --- | --- | --- | --- |
| buddies | 1 | 11 / 26 s | 50 | 0.005 / 0.012 | 300 | 0.031 / 0.073 |
| **groups of 3** | 2 | 10.5 / 18 s | 100 | 0.010 / 0.017 | 600 | 0.059 / 0.10 |
| ring, next 2 | 2 | 10.5 / 18 s | 200 | 0.020 / 0.034 | 1,200 | 0.12 / 0.20 |
| groups of 5 | 4 | 10.2 / 14 s | 200 | 0.019 / 0.026 | 1,200 | 0.12 / 0.16 |
| each of 4 nodes at random | 4 | 10.2 / 14 s | 386 | 0.037 / 0.051 | 2,386 | 0.23 / 0.31 |
| tiles over all machines | all | 10 / 10 s | 4,950 | 0.47 / 0.47 | 179,700 | 17 / 17 |

## What the table says

- Scatter never pays for itself in safety, because noticing the loss takes most of the window.
- Closed groups have half the fatal pairs of a ring with the same scatter, since each pair serves both ways.
- A ring also leaves a power cut on any two neighbours fatal, wherever they are.

## The choice

Groups of three. Buddies are the safest, but groups of three halve the reading for 1.4 to 2 times the risk, work with
an odd number of machines, and hold a third copy without involving any further machine. With three copies the fatal
sets are the 200 groups among 35.8 million triples of 600 machines.

After a move, a backup is replaced only if it has come to share a machine with another copy. The replacement is the
least loaded node, with a preference for machines that are already paired. A moved node keeps its backup and its wards,
so each move can add two pairs; nothing regroups a run that has lost many machines.

Racks are not modelled. Machines are grouped in the order of their ids.
