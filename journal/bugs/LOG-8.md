# LOG-8. The answer after a fork named an older checkpoint than the fork had

## How it showed

A model that tested the core protocol found it. That happened after 29 of 30 forks through another node's router.

## Cause

Only the router waited for the catalog. A holder that has a log learned of that 200 ms later.

## Fix

The holder waits for the catalog to have the commit before it answers a fork, a snapshot or an export.

## Test

    go test ./internal/router -run TestTheAnswerAfterAFork

## Cost

The holder reads the catalog's mark once or more for each fork.
