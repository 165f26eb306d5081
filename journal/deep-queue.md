# A deep queue, and agents without a leader

All figures are from real agents of one core each on one machine of 32 cores, which other work loaded heavily. The load average stands
beside each. Wall times at such loads say little, so we went by the leader's CPU time and by counts where we could.

## The problem

With 3,000 runs queued on 600 machines, 0.5.0 answered the loss of its leader with 14 to 18 elections and no end, and submissions
fell from 34 to 12 a second. With three voters paused for 25 s, every other agent was told to empty its disk.

## What grew with the queue

| found | cost | now |
| --- | --- | --- |
| `refits` and `why_waiting` rebuilt the map of machines for each queued run, under the registry's lock | runs times machines, at each submission and each `ps` | the map is made once. The locks are held only to copy what the queue needs, and it decides on another thread |
| each queued run that the cluster sized got a commit when a machine was lost | a commit a run, at every election | such a run has no size that matters until it starts |
| `settle` added up all runs' claims | runs, at each submission | it counts only the owners of runs under way |
| the queue and the look at the files ran in the task that accepts connections and sends heartbeats | a slow pass made the leader look dead | each has its own task, and rests for 8 or 20 times as long as it took |
| each submission set off a look at every run's files | four looks a second, and about half of the leader's time at 8,500 runs | only a loss or an ending does |
| each start asked every machine for its folders, and each end had every machine tidy up | starts times machines | only machines that have something of the run are told |

Only the first was known beforehand. The last two showed in a profile after it was fixed.

| after | what was measured |
| --- | --- |
| the first four | 300 machines, 10,000 runs, load 60 to 144: a new leader in 2.3 s, with one election. Submissions ran at 83, 156 and 56 a second. Once the runs were let go, 258 of a possible 750 ended in 20 s, and the leader was unseated. On 600 machines that took over 40 threads a machine with its node |
| all six | 300 machines, 6,000 runs, load 140: the leader spent 7.5, 7.3 and 7.8 ms on a submission at depths of 600, 5,400 and 6,000. Once let go, 453 of 750 ended, with no election, and at most 25 threads a machine with its node |

We first took the falling rate for the queue's own sorting. It was the files. A build with debug symbols also misled us: each submission has two machines
read the program through, which took longer than all the rest.

We weighed an index of the queued runs in the registry, which would make a decision cost only what has changed. Copying 10,000 runs takes
a few per cent of the leader, so it isn't built.

## Agents without a leader

An agent began its search anew every 10 s, and dialled a voter that refused again after 0.1 s. The library's default key is P-384, whose
signatures were most of a handshake. Now:

- A search keeps each link for as long as it lasts. A failed dial is repeated after a pause that doubles up to 1 s, with jitter. It can't be much
  longer, since a new leader gives a machine up after 4 s.
- An agent that doesn't lead holds a repeated question for 1.5 s, in place of 0.5, and answers at once if it is elected. The table below is from before that.
- New credentials use P-256, which is as strong as the key exchange and the cipher.
- An agent drops, with no handshake, the dials that were given up while it was paused.
- The advice to start anew comes only when every voter answers that it knows of no cluster. Silence is never a reason to empty a disk.

Resuming TLS sessions would not help, since an agent has mostly never spoken to the next leader.

With 400 agents, and three voters paused for 25 s:

| | load | to form | a voter's cores in the outage | a leader again | all up | told to empty their disks |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 98 to 273 | 10 s | 0.13 | 9.1 s | 20.6 s | 794 times |
| now, with credentials of 0.5.0 | 235 to 450 | 116 s | 0.11 | 32 s | 33 s, after 3 were given up | 0 |
| now | 295 to 313 | 5.6 s | 0.06 | 1.0 s | 6.5 s | 0 |

So the keys matter most. A voter that gets a small part of a core can't finish 400 P-384 handshakes within a dial's 5 s, and then all are
repeated. A cluster that keeps its old credentials needs cores for its voters. Remembering
the one certificate that all machines share would spare one of a handshake's three P-384 operations on each side, and is not built.

An idle agent had 22 threads, of which 11 were for blocking work. They take turns, so two checks of the disk a second kept all of them from
their 10 s limit. With a limit of 1 s it has 13.

## At full size

With 3,000 runs queued on 600 machines, at a load of 170 to 240, a lost leader was replaced in 2.2 s by one election, and no machine was given up.
That was before the last two rows of the first table, and the trial then ran out of threads.

Neither 10,000 runs on 1,000 machines nor an outage of their voters is **shown**. In two trials the load rose to 690 and 800, and the 1,000 agents got under
five cores between them. The first leader lost its majority after 10 s, with the queue still empty, and no later one lasted. So voters that share starved cores with a thousand
searching agents still don't recover. In a third, at a load of 190 to 310, 940 agents joined one leader that lasted, and the other 60 found their ports taken.
