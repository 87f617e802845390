# TOO-7. An E2B client that connected after the backup missed the restore

## How it showed

A model that tested the operator's tools found it. It had written `new` and synced. Once another client had been told of the restore, it read `old` with no sign.

## Cause

The restored workspace did not know that client's number, so it counted as told of what anybody had been. A later connect could also be given the same number.

## Fix

A restore or a rebuild makes the numbers leap, and counts the skipped ones as told only of what every client had been. The leap goes by the time, so two restores of one backup differ.
The search for a signed URL's client passes over the skipped numbers.

## Test

    go test ./internal/gateway/e2b -run TestAClientThatARebuildHasForgotten

## Cost

About 90 bytes of a workspace for each restore or rebuild. Afterwards, each API key that connects is told of a rollback once, even if every live client has been.
