# Splitting a serial request, and three outcomes

2027-01-10. Status: in use. It replaces the choices of [KD-8](bugs/KD-8.md), [RVC-2](bugs/RVC-2.md), [KD-18](bugs/KD-18.md) and [KE-31](bugs/KE-31.md).

A handler committed, told another service so, and a crash undid the commit. And `lost` could not say that a request was half done.
Now a cut splits a serial request that holds up synced output, and `in_part` names every request in whose middle a guest resumes.
The price is that a restored guest may make its outbound call again. If it exits from there, it is not woken a second time.

    go test ./internal/router ./internal/policy/ownership -run 'TestASyncThat|Split'
    sudo go test ./test/backup -run 'TestInPartFollows|TestLostListsNoRequest'

## Which promise gives way

A commit in the middle of a request is a part of that request. So "no checkpoint holds a part of a serial request" and "no confirmed sync is lost" cannot both hold.
[KD-8](bugs/KD-8.md) lists seven designs, and chose to lose the sync. That was the wrong one to lose: a database's commit cannot be replaced, and a stop already split requests.

We ran a real node whose handler commits a row to SQLite and calls a service, which kills the node as the call arrives.

| case | before | after |
|---|---|---|
| The handler survives its call | The row was lost in 3 of 3 runs, and the call came once. | The row was kept in 4 of 4, and the call came twice. |
| The handler exits after its call, in one run | The row was lost. | The call came twice, requests got `needs_reboot`, and a reboot kept the row. |
| The template is concurrent, in one run | The row was kept, and the call came twice. | The same. |

The call left after 0.32 to 0.35 s, against 0.11 s in a concurrent template. The wait of 250 ms was there before, and the save adds 40 to 100 ms.

## The crash loop

A handler that exits after its call does so at every wake from the split head, and calls each time. That is why the first build of this was undone.

| guard | verdict |
|---|---|
| None. | The call came 5 times in one run, and would have gone on every 30 s. |
| Go back to the checkpoint before, unasked. | It loses the very commit. That checkpoint is kept as a fallback, for a client to choose. |
| Refuse wakes after any exit while the head is split. | One kill of a sound guest would need an operator. The call has come only once by then. |
| **Wake it once, and refuse after an exit of that restored guest.** | Chosen. The call comes twice at most, unless nodes go on crashing. |

The restored guest is on trial until a checkpoint holds one of its answers. A checkpoint alone does not end the trial, since the handler may sync again before it exits.
Its answers are durable meanwhile, so the first ends the trial. A sound guest is blamed only if something else ends it before that, and a fork or a reboot is then the way out.

The split head never becomes a fallback. Our first version stopped there, and a guest whose every request is split then kept its first fallbacks for ever:
each clean head was followed by a cut with no new answer. So the checkpoint before the split takes that head's turn.

## Three outcomes

KE-31 wanted half-done requests in `lost`, and KD-18 wanted them out. No single list can do both. `lost` stays as it was, and `in_part` is beside it.
The cut notes its open requests and its streams in the record, and a crash adds both to the list. The list shares the pages of `lost`.

A rewind needs the same for an old checkpoint.

| where a snapshot's or a fallback's list could be | verdict |
|---|---|
| In its row of the registry | Each would need the whole list, since rewinds go forwards too. That has no bound. |
| In the ledger, with a mark that each stream removes at its end | The end is in another goroutine, and would race with the cut. |
| **In the ledger, with marks that each cut brings up to date** | Chosen. Only a request that is open across a cut costs anything. Open requests were marked there already. |

A snapshot of format 8 has no marks for its streams, so a rewind to it lists only the requests that had no response.

## Duplicates in `lost`

Three pairs of rewinds between two snapshots took 983 ranges to 3,910. A rewind took its own ranges out of the record, but not out of the older pages.
It now does both, and also removes what earlier releases listed twice. A `GET` merges overlaps, so an actor that is never rewound again shows none either.

While reading that code we found that `Carry` could count a page which nobody stored. It took a dead holder and 32 ranges in the record, and a `GET` then found no actor. Those ranges now stay in the record.
