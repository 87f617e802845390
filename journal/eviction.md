# Which actor leaves RAM

## The problem

At 27 actors to a worker, a node's RAM holds about a fifth of its active actors. A wake from RAM is a
thaw; any other is a restore, which costs about a hundred times the CPU. And when actors come back in a
cycle that is longer than RAM, least-recently-used always drops the one that is needed next.

## The options

`go run journal/eviction/main.go` replays four hours of made-up traffic for 108 actors against the
product's scheduler. These figures are **simulated**: the share of requests, in percent, that found their
actor in RAM, as the median (worst) of three seeds. *agents* follows the published percentiles of real
coding agents' tool calls, thinking and people's gaps; *zipf* is uneven popularity; *cycle* is thrash.

| traffic | RAM for | 30 s timeout | LRU | **predicted** | optimum |
|---|---|---|---|---|---|
| agents | 1/10 | 32.9 (32.5) | 32.9 (32.5) | 33.7 (33.5) | 64.0 (63.6) |
| agents | 1/5 | 68.9 (68.0) | 69.0 (68.2) | 67.1 (66.6) | 85.6 (85.5) |
| agents | 1/2 | 82.2 (81.9) | 95.8 (95.6) | 95.6 (95.5) | 97.9 (97.8) |
| zipf | 1/10 | 38.8 (38.1) | 38.8 (38.1) | 49.9 (49.8) | 62.4 (62.1) |
| zipf | 1/5 | 56.2 (55.8) | 56.4 (56.0) | 63.9 (63.4) | 76.1 (76.0) |
| zipf | 1/2 | 61.9 (61.8) | 80.8 (80.8) | 82.8 (82.7) | 91.7 (91.7) |
| cycle | 1/10 | 0.0 (0.0) | 0.0 (0.0) | 9.1 (9.1) | 9.3 (9.3) |
| cycle | 1/5 | 0.0 (0.0) | 0.0 (0.0) | 19.2 (19.2) | 19.5 (19.5) |
| cycle | 1/2 | 0.0 (0.0) | 0.0 (0.0) | 49.4 (49.3) | 50.0 (49.9) |

*Predicted* keeps each actor's last eight gaps, and asks how long it would have to hold the actor for
each request that this catches. The answer, times the actor's bytes, ranks it.

## The choice

Predicted. It gains up to 11 points on uneven traffic and is within one of the optimum under thrash.
It **loses two points** to LRU on agents at the size that we care most about: there all actors are alike,
so eight gaps are only noise. Sixteen gaps won back half a point, for four times the arithmetic, and we kept eight.
No policy that looks only at the past comes near the optimum on that traffic. A guest that said how
long its model will think could.

## What went wrong

The first version scored 0.0 under thrash, just like LRU, and its unit test passed. It capped each
estimate at the guess for an unknown actor, ten seconds plus twice the idle time, so for any rhythm
slower than that it *was* LRU. The test's rhythm had been six seconds.
