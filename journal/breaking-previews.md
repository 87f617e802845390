# A second tester tries previews, retentions, names and idempotency keys

2027-01-10. Status: a record.

A tester who wrote none of it read the changes to E2B's gateway, judged their changed tests, and used each part on real clusters.
Nothing lost data. Nine faults were mended, of which a visitor's removal of `X-Forwarded-For` and clients that a proxy shut out were the worst.
The scripts were not kept. The nearest command runs the tests that came of them:

    go test ./test/front ./internal/gateway/e2b -run 'Preview|ByHeaders|BehindAProxy|LeavesEarly'

## What was mended

| what happened | cause | mend |
|---|---|---|
| A visitor sent `Connection: X-Forwarded-For`, and the guest got no such header. An app may then take it for a local caller. | The headers were added before the connection's own were removed. | They are added afterwards. |
| Behind a proxy, 24 of 40 clients that had connected after a crash kept failing. | Only a key's latest 16 were known to have come since. | The first is kept too, and every later number counts. |
| The error did not say to connect again, except in a stream. | Its text was taken before the advice was added. | The order is changed. |
| A client left while its key was being stored, and every repeat got 409, and later 422. | The write was made, and its call was cancelled. | That step outlives the client. |
| By `E2b-Sandbox-Id`, two visitors with one key shared an answer. | The key is the request id there. | The guest's own credentials are in the fingerprint, so the second gets 422. |
| A router whose clock was hours behind could leave a retention running under a running sandbox. This was found by reading. | Its start was cleared only if the wall clock's end moved. | Any connect clears it. |
| A preview's name in capitals got 401. | The pattern has lower case. | The name is lowered. |
| A preview's trailer lost `Server-Timing` and `Idempotency-Key`. | Trailers did not know of their request. | They go by the header's rule. |
| A new file gave two events, where E2B's tests count three. | The upload has its owner before it has its name. | Through E2B's API, its group is set once more. |

Two other options for the shared answer lost. To make the key the guest's there too would leave a port with no safe retry.
To mix the credentials into the id would run a retry twice once they had been renewed. A refusal is never wrong.

## What is left

- By headers, visitors that differ only in some other header could still share an answer. [USR-4](bugs/USR-4.md) has the later fix.
- A router was killed during six calls with keys. None ran twice, but five then got 409 `idempotency_in_progress`, as at E2B. A write of a key that times out in the registry can end so too: 19 calls that met a frozen registry did not.
- An export does not bring a snapshot's name along, mapped or not.

## What held

- A cluster of b213b34e was upgraded. Its paused sandboxes had no retention and no timer. Its snapshots, tags, signed URLs and long ids worked, but for a tenant's stored preview, as the changelog says.
- A default Vite 6 gave 403, and with `maskRequestHost` its page and hot reload over WSS.
- A signed URL was not told of a reboot that a client had asked for, and was told once of an operator's.
- A tenant's `web` hid the shared one from that tenant alone. Mapped names and a retention's time came through a backup and a restore.
- Behind a real proxy, the guest got the visitor's address only from `--trusted-proxies`. A tenant's hexadecimal key built a template with an upload.

## The changed tests

Twelve bugs were planted in the author's fixes and in these, and a unit test caught each.

| test | verdict |
|---|---|
| `TestWhatTheFilterDropsAtEachEntry` | Right. One redirect now passes, for a request that has no token to misuse. The rows with tokens are unchanged. |
| `TestOneFastClockStopsNoSandboxsWork`, `TestAPauseByTimeoutIsNeitherEarlyNorUndone` | They follow KB-19's decision. An outage, one fast clock and many are now one case. |
| `TestTheWallClockAloneEndsNoProcessOfASandbox` | Stricter, since the wall clock does not even pause it. It now also has a real deletion by a retention. |
| `TestAWorkspaceOutlivesARebuild` | It follows the decision to keep timeouts. It had come to copy one field from its result, which it no longer does. |
| `TestAProxyHidesNoRollback` | As strict with no packet loss: an old client is refused even after its errors have arrived. |
| GAT-5's and KD-42's | Stricter: 33 keys and two rollbacks, and a key that never connected. |
| `TestAnUploadThatIsRenamedIntoPlaceStillLooksLikeAWrite` | It follows USR-7, and still compares every event. |
| `sandboxes.test.mjs`, `templates.test.mjs`, `tenant.mjs` | Each refusal that went is of something that now works, and that has a test. |
| `clock_test.go`, `callers_test.go`, `key_fates_test.go` | They follow new signatures and new keys. |
