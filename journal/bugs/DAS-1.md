# DAS-1. The dashboard forgot a dead node once the first surviving node restarted

## How it showed

A model that tested the dashboard found it. It is also KD-21. A node was killed, and the node that gathers the overview was restarted. The page showed a green "Live", and no trace of the dead one.

## Cause

Each node noted in its own RAM which leases had ended.

## Fix

A node writes a key beside its lease, which outlasts that. A drain deletes it, and an orderly stop marks it. A node that has the key and no lease is missing, for whoever asks.
It is reported for a day from when it was first missed, so one that died while nobody looked is still seen.

To have the nodes tell each other of the dead was considered. It fails once all have restarted, as in a rolling upgrade.
The key is not in the catalog, since a new lease must write nothing lasting. So a rebuilt registry knows only the nodes that have joined it.

## Test

    go test ./cmd/torpor -run TestStatusNamesAMissingNodeThoughAllWhoSawItGoHaveRestarted

## Cost

One small key for each node. A death shows as a problem with the next examination, up to 2 s later, or 10 s with 1,000 servers.

## Review

`TestDeadProcessesAreShownThoughNobodyLookedWhenTheyDied` keeps its assertions, but is now told which node is missing. So it no longer shows that a death is noticed, or that a drained node is left out.
The test above shows both on real processes, so the two together are as strict. Neither form tests that a node is forgotten after a day.
