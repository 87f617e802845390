# PRO-1. A node that had died for good could not be dismissed

## How it showed

A model that reviewed the open bugs named it. After a node's death, `torpor ready` failed for a day, and `torpor status` and the dashboard listed a problem. `torpor node drain` gave 404.

## Cause

The registry expects a node back until that node announces a drain. A dead one cannot announce anything.

## Fix

A forced drain of a missing node ends that expectation, and answers with the state `dismissed`. The node is expected again if it joins.
A plain drain still gives 404, and now says what to do. It cannot answer `drained`, because a drained node stays so through restarts, and a dead one cannot be told.

## Test

    sudo go test ./cmd/torpor -run TestAForcedDrainDismissesADeadNode

## Cost

None.
