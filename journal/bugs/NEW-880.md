# NEW-880. A put to a shared folder fails while another node clears up

## How it showed

Nearly every load on [a fleet of 1,000 nodes](../fleet-collapse.md) logged "save failed, and will be tried again", from 1 to 38 times.
The errors were `no such file or directory` and `resource temporarily unavailable`. The saves were tried again, and nothing was lost.

## Cause

A put makes its temporary file, and then locks it. Each process removes the unlocked files in `tmp/` before its own first put, and could come between the two.
The put then failed to get the lock, or failed at its rename. We first looked for nodes that were starting, but a node's first put may come long after its start.

## Fix

A put that finds its file locked, or gone once it has the lock, makes another. A file with no name (`O_TMPFILE`) would close the gap too, but NFS has none.

## Test

    go test ./internal/storage/store -run TestAPutSurvivesAnothersSweepOfAbandonedFiles

## Cost

One more `fstatat` for each put.
