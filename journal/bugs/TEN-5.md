# TEN-5. A build with 20,000 variables kept a processor busy, even after its token was revoked

A model that tested the tenants found it.

## How it showed

The call got no answer, and the idle node used a whole processor until it was restarted.

## Cause

Each variable merged all the others again, and a merge was quadratic. Nothing tied a build to its token.

## Fix

A merge is linear, a build may set 1,000 variables, and [its process](TEN-1.md) is killed when its token ends.

## Test

    go test ./internal/builder/e2bplan
    go test ./test/templates -run TestARevocationEndsABuild

## Cost

Like a stream, the build of an issued token ends if its node cannot reach the registry for a minute. It used to try for five.
