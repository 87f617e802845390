# KE-28. An E2B program that connected again was not told that its write was lost

## How it showed

A model that tried the suspected bugs on the real programs showed this. A monitor took the only warning, and the program's next client read the old contents. It is also KD-13.

## Cause

A client that connected counted as told of whatever any client had been told.

## Fix

It counts as told only of what every earlier client has been told, or one that its own API key has connected since that rollback.
To tell every client for some time after a crash would fail each retry of a program that connects for each job.
Two tests in `test/lifecycle/told_test.go` had demanded the bug. They now demand that the first later client is told, and no other.

Two cases remain, in which the calls of two programs are the same bytes: programs that share one access token, and programs that share one key and all connect after the crash. Only one of those is told. A call with no access token is still told only if nobody has been.

## Test

    go test ./internal/gateway/e2b -run TestAProgramThatConnectsAgain

## Cost

One lookup of the actor at each connect. A program may be told of a rollback once more.

## Review

A model that tested this fix found RVS-1. A program that got a new key for each job failed 12 jobs of 12 after one crash, since no key of it had ever been told.
A key that was issued after a connect had seen the rollback has lost no work itself. All such keys of one parent now count as one key, so that program is still told, and 2 of its 12 jobs fail. The order is judged by the routers' wall clocks.
By reading, more than 16 older keys that take turns on one sandbox are still told at each connect.

    go test ./internal/gateway/e2b -run TestAProgramWithAKeyForEachJob
