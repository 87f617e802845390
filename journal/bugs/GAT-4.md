# GAT-4. An E2B client that was cut off held up its sandbox's other clients after a crash

## How it showed

A model that read the code found it. It was not run on a cluster.

## Cause

A sandbox's calls wait while the router tells a client of a rollback, so that this client is not told twice. That lasted until the client's machine acknowledged the report:
up to 55 s, or whatever `Torpor-Wait` it had sent. Even `kill` waited. The router also looked at the socket 500 times a second for as long.

## Fix

A report that is not acknowledged holds up calls for 2 s. A later acknowledgement is still recorded, and the router looks for it ever less often.
The connection also gives up its place in the order of arrival first, in case the call has ended before it took one.

## Test

    go test ./internal/gateway/e2b -run TestAClientThatIsCutOffHoldsUpItsSandboxOnlyBriefly

## Cost

A client whose acknowledgement takes over 2 s may be told of one rollback twice.
