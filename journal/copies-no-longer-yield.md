# Copies no longer yield to tiles

## The problem

A copy of a save [slowed down while it made a queue stand](losses-on-slow-links.md). Its floor was a part of the best rate that it had seen, and each copy began with the last one's limit. That starved saves in three ways:

| history of the link | what the rule did |
| --- | --- |
| A queue stands through many saves | [Each copy fell to 0.6 of the one before](bugs/saves/copies-yielded-without-end.md) |
| A jam ends with a burst | The burst lifted the best rate, and a limit under 0.3 of that was never looked at again |
| A slow spell ends | The limit rose by 5% a chunk, at 100 kB/s, and the best rate rose with it |

## The options

| option | outcome |
| --- | --- |
| Let the limit expire, and rise with time | Not built. It mends the last two, and keeps a floor that comes from the past |
| Yield for a bounded time in each copy, and inherit nothing | Not built. Its floor is sound, but each copy must fill the queue to find its limit, and most of a copy of 2 s would be spent on that |
| A lower priority for the copy's packets | Not built. Few networks honour it, and a strict one starves saves again |
| **Take the rule out** | Chosen. TCP shares a link by what it meets now, and no save is ever held back |

## The cost

It was measured when the rule was made, on links of 200 Mbit/s, and not again. During a save, workers were in kernels for 65% of the time without the rule and 84 to 87% with it. A save took 1.9 to 2.3 s without, and 2.1 to 2.5 s with it.
So on links that a save fills, it takes about four times as much from the run: 27 points of 92, for 7. The default interval follows the measured price, so there saves come less often, and a loss redoes more. A run that loses a machine every 10 s on such links will be slower.
Links that saves don't fill are not affected.
