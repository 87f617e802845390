# TEN-12. A build's actor ended a list early

## How it showed

A model that tested the tenants found it. A token for a prefix got 100 of its 1,500 actors, with an empty `next`.

## Cause

The page lost the build's actor, which that token may not see, and a short page was taken for the last.

## Fix

The list reads on until it has one visible actor more than it shows, or has left the prefix. `next` never names a hidden actor.

## Test

    go test ./test/front -run TestABuildsActorsEndNoListEarly

## Cost

One more read for a page that meets a hidden actor.
