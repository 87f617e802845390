# KJ-1. A save was confirmed though its bucket had dropped a pack

## How it showed

A model that tested the stores had a bucket answer 200 to one put, and drop it. A durable request and a pause were confirmed, and the actor never woke again.

## Cause

A save trusted the answer to its put.

## Fix

The put of a pack to a cluster's bucket now reads that pack's last 32 bytes. If they are not there, the save fails before its commit, and is made again. A bucket that drops a pack later is still F7 of the failure model.

## Test

    go test ./internal/storage/store -run TestAPutThatABucketDropsFails

## Cost

One small GET for each pack, and so one more round trip for each put. A bucket that takes writes and fails reads now takes no saves. It was not timed on a real service.
