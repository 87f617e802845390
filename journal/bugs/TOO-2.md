# TOO-2. One rotten bit in a destination's wrapped key lost every backup

## How it showed

A model that tested the operator's tools found it. No backup restored any actor, though every pack was sound. A bit in a summary, or in a page of the registry, likewise cost a whole backup.

## Cause

A destination had one copy of each. In a cluster the nodes put the key back.

## Fix

Each of those objects has a spare, with the same bytes under another name, which a read falls back on. Every backup mends both copies of the key. The summaries and pages of earlier releases get no spares.

## Test

    go test ./test/backup -run TestNoOneObjectCostsAWholeBackup

## Cost

A backup stores the registry twice.
