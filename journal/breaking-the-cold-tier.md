# An attempt to break the cold tier

2027-01-08. Status: a short check, by a model that wrote none of that code.

It made one full run of each of [these probes](breaking-the-cold-tier/break_test.go.txt), on real processes and a real S3 service, at d3a1fd82.
It found no lost data, no wrong answer and no leaked pack.

    cp journal/breaking-the-cold-tier/break_test.go.txt test/cold/break_test.go && sudo go test ./test/cold -run TestZ

## What held

Actors were cold after 1 s. In all rows but the last, the bucket failed one call in seven. `store check` passed after each probe.

| what was done | what came of it |
|---|---|
| 145 random steps of 4 actors on 3 nodes, 0.9 to 3.4 s apart: a wake, a snapshot, a rewind, or a fork or a clone whose parent was then deleted. 51 steps found their actor in the bucket. | Memory and files were right at every wake. The bucket emptied once all was deleted. |
| A lone node died at each of three steps of a move, and came back without its registry. | The actor was whole, and went cold again. After its deletion neither the store nor the bucket had a pack of it. |
| 30 durable requests came before a move. | The actor was whole. |
| Actors that ecc1796 and 2e0e3233 had saved, in formats 3 and 4, went cold and woke twice. | They were whole. |

## Not tried

We did not count how many steps fell inside a move. We did not try compaction with no bucket, an actor of a release with format 5, or a guest that dies during a save.
