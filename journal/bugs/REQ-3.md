# REQ-3. A client's last bytes on an upgraded connection were dropped

## How it showed

A client wrote 4 MiB and closed. The guest read less, and then an ordinary end of file.

## Cause

The router's read of the client's end cancelled the request at once, and the node then closed the guest's connection cleanly while bytes were still on their way.

## Fix

The router reads the raw connection, and passes a clean end on only if the client made one. The node closes its writing side after the last byte (`internal/node/upgrade.go`),
and the exchange goes on until the guest closes or falls silent. If the connection is cut short instead, the guest and the client get a reset.

## Test

    go test ./test/requestpath -run TestAClientsLastBytesOnAnUpgradedConnectionReachTheGuest

## Cost

A guest that ignores its client's end stays busy for 10 to 20 s. One whose connection is cut by a pause sees a reset, where it saw an end of file.

## Review

A second engineer read the node's and the router's parts, and found no hole. No new attack was run. The reproduction is unchanged but for its mark.
