# NEW-291. A download that began during an upload could succeed with the first part of the file

## How it showed

The reviewer of [NEW-283](NEW-283.md) found it by reading, and the test below shows it: the answer was 200, with half of the file. That breaks promises 146 and 153.
On a cluster, 776 reads during uploads did not hit it.

## Cause

A named download opened its file and noted its length before it waited for the upload. It then took the rest of the upload for an append, and stopped at that length.

## Fix

A download notes nothing until the upload has ended.

## Test

    go test ./internal/agent -run TestADownloadThatBeginsDuringAnUploadGetsAllOfIt

## Cost

None.

## Review

On two nodes, two clients made 111 uploads of seven sizes to one file, with a pause every second. Of 38 downloads, 28 had exactly one upload's bytes, and 10 were broken off.
An upload took its target's length too early in the same way, which is [NEW-381](NEW-381.md).
