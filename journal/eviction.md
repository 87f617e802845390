# Which actor leaves RAM

2027-01-04. Status: the predictor is in use, as one input of [the ladder](ladder.md), which now chooses what leaves RAM.

A node's RAM holds about a fifth of its active actors, and least-recently-used (LRU) fails when they come back in a cycle.
So the node predicts each actor's return from its last eight gaps between requests.
In simulation that gains up to 11 points of hits on uneven traffic and nearly matches the optimum on a cycle, but loses two points on coding agents' traffic.

    go run journal/eviction/main.go

## The problem

At 27 actors to a worker, a node's RAM holds about a fifth of its active actors. A wake from RAM is a
thaw. Any other wake was then a restore, which costs about a hundred times the CPU time. And when actors come back in a
cycle of more actors than RAM holds, LRU always drops the one that is needed next.

## The options

`go run journal/eviction/main.go` replays four hours of made-up traffic for 108 actors against the
product's scheduler. These figures are **simulated**: the share of requests, in percent, that found their
actor in RAM, as the median (worst) of three seeds. There are three kinds of traffic. *agents* follows the published percentiles of real
coding agents' tool calls, thinking and people's gaps. *zipf* has uneven popularity. In *cycle*, the actors come back in turn, which is the worst order for LRU.

| traffic | share of the actors that RAM holds | 30 s timeout | LRU | **predicted** | optimum |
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

The policy *predicted* keeps each actor's last eight gaps between requests. From those it works out how long the actor would have to stay in RAM for
each request that then finds it there. That time, multiplied by the actor's bytes, ranks the actor.

## The choice

We chose *predicted*. It gains up to 11 points on uneven traffic, and is within one point of the optimum on *cycle*.
It **loses two points** to LRU on *agents*, at the size of RAM that we care most about. In that traffic all actors are alike,
so eight gaps are only noise. Sixteen gaps won back half a point, for four times the arithmetic, and we kept eight.
No policy that looks only at the past comes near the optimum on that traffic. A guest that said how
long its model will think could.

## What went wrong

The first version scored 0.0 on *cycle*, just like LRU, and yet its unit test passed. It capped each
estimate at the guess for an unknown actor, which is ten seconds plus twice the idle time. So for any rhythm
slower than that, it behaved exactly as LRU does. The test's rhythm had been six seconds.
