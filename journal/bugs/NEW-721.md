# NEW-721. `torpor up` never rotates its logs

## How it showed

A review of the documents' caveats found it. A cluster that ran for long could fill the disk that also holds its store.

## Cause

Each process appends to `DIR/NAME/log`, and nothing bounded that file.

## Fix

Every 10 s, `torpor up` copies each log of 64 MiB or more to `log.1`, and empties it. These were turned down:

- To rename the file needs each process to open it again, and SeaweedFS cannot be told to.
- A pipe through `torpor up` would end the logging of processes that outlive it, as they do when it is killed.
- `FALLOC_FL_COLLAPSE_RANGE` would lose no line, but tmpfs and btrfs lack it.

## Test

    go test ./internal/admin/localcluster -run TestALogIsRotatedUnderARunningProcess

## Cost

A line that is written between the end of the copy and the truncation is lost.
