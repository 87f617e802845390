# KE-69. The rule `old-registry-serves-no-old-state` took a rewind for lost work

## How it showed

`make check-promises` broke this rule with the seeds 160101 and 170917. A model that reviewed the tests listed it.

## Cause

The rule wanted every earlier durable answer's work in each answer from a node on an old registry. A rewind rightly undoes some of that work.

## Fix

The rule now excuses missing work only if all of these hold. The work came after the snapshot, and before the rewind was confirmed.
The rewind was sent before the later answer ended. The later answer has a higher count of rollbacks.

A rewind that is itself answered while a node runs on an old registry is left out of the history, and so still excuses nothing.

## Test

`TestTheJudgeTellsARewindFromAnOldRegistrysState` judges five small records. The old rule fails the one with a rightful rewind, and the new rule still fails the other four.
No whole run of `make check-promises` was made for this change.

## Cost

None to the product.

## Review

A second reader found RVL-1. The rule also excused a state from between the snapshot and the rewind, if a crash had raised the count. An old registry would serve just such a state.
The later answer must now have none of the work that the rewind undid. The test has a sixth record for that, which failed without the change.
