# KB-63. A command's output is given up if its client is cut off for 7 minutes (open)

## How it showed

[NEW-160](NEW-160.md) left it. In a test of the guest agent on fake time, a full stream had been given up after ten minutes without its client. It was not run on a cluster.

## Cause

The guest agent cannot tell a client that has died from one that is cut off.

## Fix

None is possible without another harm. With no limit, the process of a client that has died would wait for ever, or fill its actor's disk. The client is told, by `data_loss`.

## Test

    go test ./internal/agent -run TestAFullStreamOutlastsALongAbsenceOfItsClient -v

## Cost

None.
