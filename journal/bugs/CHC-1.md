# CHC-1. The scenario `double-activation` read a count before the node had made it

## How it showed

One whole run of the suite failed with "node-2 counted no fenced answer", and with no broken promise. The model that ran the suite found it. That run's logs are gone.

## Cause

The test was wrong. It read the thawed node's counts once, as soon as that node had a lease again. But a node takes its lease first, and learns of the fence up to 200 ms later.

We ran the scenario 14 times on unchanged nodes, with a probe that read the count every 3 ms. The answer was always counted, from 24 to 220 ms after the thaw. The scenario's own read came after 183 to 383 ms.
None of the 14 failed, but in two the probe saw the count only within a millisecond of that read, or after it. So the race is shown, and that it was this run's cause is likely.

## Fix

The two steps of the check have changed places. The node must first take the canary back, which it can do only once the old incarnation has ended. The counts are then read, once, as before.

## Test

    sudo make test TESTS='-run Scenarios/double-activation ./test/faults'

## Cost

None.
