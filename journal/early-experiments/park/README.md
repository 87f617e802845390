# Parking: the sentry and the mount stay, and memory goes to the node's disk

`park.patch` applies to commit 9f51070, and the paths on this page are that commit's. It is for measuring: it has no tests, and is not wired into the node. The figures are in [the journal](../../early-experiments.md).

- `journal/hometier` in it compares the designs on the benchmark's guests. Its README names each, and says what is not fit for use.
- `journal/realpark` serves one real workspace and parks it on request. Its driver is not included.
- Start reading at `internal/sandbox/pager/park.go`, `squeeze.go` (compression) and `internal/guest/session.go` (reading files ahead).
- Its `0061-doze.patch` holds the guest's monotonic clock while frozen. It is not the dozing prototype that the journal also measures.
