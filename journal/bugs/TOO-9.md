# TOO-9. A growth accepted a killed node of format 3, and a request then ran twice

## How it showed

A model that tested the operator's tools found it. The node was killed just after an answer, and was upgraded and grown in one start.

## Cause

A growth knew a crash only by a log's key, and that format has no logs. It answers before its catalog has the request, and the growth rebuilt from that catalog.

## Fix

The growth refuses if the node's registry has a record that is later than the catalog. One run with `--nodes 1` then catches the catalog up. To refuse every held record was rejected: the catalog may lack the activation too, and no run frees a dead node's sleepers.

## Test

    go test ./internal/backup -run TestAGrowthRefuses

## Cost

A growth lists the actors once more.
