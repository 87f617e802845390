# GAT-1. A snapshot's `envs` passed into a template that was built from it

## How it showed

A model that read the code suspected it, and another showed it. A sandbox had a secret in `envs`, and a template was built with `fromTemplate` from its snapshot.
The steps did not see the secret, but each sandbox of the template did. Unlike a snapshot, an admin's template is open to every token for a prefix.

## Cause

The guest agent keeps `envs` in a file, so that they outlast a reboot. The build took that file with the others.

## Fix

A build that begins with a template removes that file, and the output of commands that the agent has kept. Steps that were cached with them are not used again.

## Test

    go test ./test/templates -run TestE2BsSDKBuildsTemplates

## Cost

None. A template that was built earlier keeps the variables until it is built again.
