# KJ-32. A node that stalled while members restarted ended itself

## How it showed

A model that tested the stores froze a node for 8 s, while the members restarted in turn on their own disks. The node then exited, and said that the registry had been put back. It had been [seen once before](../short-records.md).

## Cause

After losing touch, a node looks for its latest write. The history had been compacted, and no member that it knew had lasted, so it could not tell. It took that for a loss.

## Fix

Each member [records its start](../../internal/registry/server/starts.go) in the registry before anything else can be written, and each answer names the latest start. A history can only part from another at a start.
So the write is there if the registry has the start that came before it, and no other up to its revision. Those rows are never compacted away.

| option | verdict |
|---|---|
| Members hand on the names of the processes that they have met | It covers a rolling restart, and not a stop of all three. |
| Each write also puts a key of its client's | It costs a put for each batch, and needs those keys to be collected. |
| Take an unchanged era for proof | The node that takes over as writer enters a new era in any case. |
| Drop only the incarnations with unrecorded writes | It is still a guess, and rolls back sound actors. |

A member of format 10 records no start, so the proof counts only once the format has been raised.
One case escapes it: a copy of a deposed leader's disk, whose uncommitted entries are committed after it is put back, and take the very revision of the lost write.

## Test

    go test ./internal/catalog -run 'RestartsThatItHasMissed|ADeliveryThatTheRegistryHasLost'

## Cost

One write at each start of a member, whose row of about 60 bytes stays until a rebuild. About 40 bytes in each answer.
