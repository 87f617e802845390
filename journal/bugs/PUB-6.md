# PUB-6. An E2B build succeeded although its start command had failed

A model that tested the builds found it.

## How it showed

The start command exited with 3, the ready command was `sleep 5`, and the build succeeded.

## Cause

The failure was looked for only after a ready command that had failed.

## Fix

The two are waited for together, and the first decides.

## Test

    go test ./test/templates -run TestABuildFailsWithItsStartCommand

## Cost

None.
