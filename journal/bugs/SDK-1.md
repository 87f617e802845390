# SDK-1. One upload could run twice, and wipe out a later edit

## How it showed

A model that tested the clients found this. A link was cut during `files.write`, and the node had let the answer go by the time that the router repeated the id.

## Cause

After `already_ran`, E2B's gateway and the Go client send an upload again under a new id. Only one in parts had a name that the guest agent remembered.

## Fix

Every upload has a name, as a removal has, and the guest agent puts each of its files in place once. It remembers 1,024 files. A guest agent from an earlier release ignores the name.

## Test

    go test ./internal/gateway/e2b -run TestAnUploadWhoseAnswerIsLost

## Cost

Up to 1,024 names in the guest agent's memory.
