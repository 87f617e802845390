# TEN-15. A full tenant's work under way was cut off

## How it showed

A model that tested the tenants found it. A command ended after 1 MiB of output, and a job under a hold stopped at a drain.

## Cause

The node refused every call and resume, also the resumption of a stream and the second half of a move.

## Fix

A resume for a hold passes. So do the guest agent's calls that only follow, feed or end a command, if the actor has had work in the last 10 minutes.
That condition keeps a guest that plays the agent from being woken for new work.

## Test

    go test ./internal/router -run TestAFullTenantsWorkUnderWayGoesOn

## Cost

A full tenant can keep a command going for as long as it follows it, as it could with one open stream before.
