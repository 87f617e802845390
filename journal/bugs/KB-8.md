# KB-8. `cluster init` founds a second cluster while the first one's servers are down (in the failure model)

## How it showed

[NEW-802](NEW-802.md) left it. A model that worked on the store showed it with the command: an emptied registry, three new store servers, a new join file that named only those, and the old servers down.

## Cause

Only the secret is left of the first cluster, and it does not say whether it has been used.

## Fix

None is possible, since a first founding has just the same inputs. To note the founding in the secret's file would only move the mistake: the operator's own copy is from before that, and `$TORPOR_SECRET` has no file.
A wait for announcements does nothing about servers that are down. The second cluster does not harm the first one's data.

A second reading found nothing better. It is F6 of the failure model.

## Test

    go test ./cmd/torpor -run TestAClusterIsFoundedIfNothingThatAnswersKnowsOfAnother

## Cost

None.
