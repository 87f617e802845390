# Claims on the cold tier

2027-01-08. Status: in use.

A copy of a cluster's disks has the original's bucket and folder, and `torpor up` even remembers the flag. Each actor that woke in one of the two was lost in the other.
Now a node deletes from the bucket only if its folder is known not to be a copy, and nobody else has claimed the bucket.
A cluster whose nodes have all moved works as before, but keeps its cold garbage until `torpor store claim`.

    go test ./internal/storage/cold && sudo go test ./test/cold -run ACopyOf

## Choices

A cluster that has moved is a copy whose original never starts again. Nothing can know that beforehand, so one of the two needs an operator. We built the last row.

| option | drawback |
|---|---|
| a lease in the bucket | It fails in the usual drill, where the copy runs while the original is stopped |
| a token in the bucket and the registry, which each start changes | Whichever starts first wins, and that may be the copy |
| put off each deletion for a week | It only delays the loss |
| a copy takes its own copy of every pack | A drill or a move would double petabytes |
| keep all older packs after each start of the whole cluster | It is safe even for a perfect clone, but every restart of a lone node would need an operator |
| refuse to start a copy | A cluster that has moved would be down until somebody came |
| **know each node's folder by what a copy lacks, and let only those delete** | It cannot tell a clone of the blocks that has the same path and the same machine's ids |

[claim.go](../internal/storage/cold/claim.go) has the rules. We first meant a new node to admit itself if it saw an admitted one alive. But a copy of a running registry has the original's leases for some seconds.
So the admitted node does the admitting. We also expected to have to stop puts, but a nonce in each pack's name already keeps the two clusters' packs apart.

A deletion that is not allowed counts as done. Otherwise the notes of a moved cluster would pile up in its registry, and keep their hot packs too.

## Costs

- Each deletion of a cold pack takes one more listing of a few objects, and two reads of the registry. Each node makes two such reads every 15 s.
- A new node waits up to 15 s to be admitted. The garbage that it meets meanwhile is left for the sweep, up to 12 hours later.
- The registry keeps one small key for every folder that a node has ever had.
- No original can know of a copy that has never run, so such a copy still goes stale.
