# RZR-1. A WebSocket to a host with egress headers turned a reset into a clean end

## How it showed

A model that mended the relays found this by reading. On a cluster, a server's reset reached the guest as a clean TLS end in 9 of 9 connections. To a host with no headers, all 9 were resets.

A model that tested those fixes found two more cases. A guest's reset reached the server as a close in 9 of 9.
After a server's half close, the guest's next 12 MB did not arrive whole in 3 of 3.

## Cause

`httputil.ReverseProxy` closes both connections cleanly, whatever has ended its copies. It passes a half close on only to a connection that has `CloseWrite`, and the guest's had none.

## Fix

`headerproxy/websocket.go` wraps both ends. An end that breaks resets the other, and a half close is passed on.

An end whose close frame or clean end has come resets nothing, since a reset could destroy that frame on its way. A host with no headers lost it in 1 of 3 connections, if the other end was sending.
For the same reason, a write that fails waits up to 1 s for its end's last bytes to be passed on.
Only the first failure counts. The others follow from the closes, and a reset of the server would also reset the guest.

Leaving out TLS's closing alert would not do. Go and Python read a connection that ends between two records as one that has ended cleanly.

## Test

    go test -run 'TestAWebSocketPassesOn|TestAFailedWriteWaitsForACloseFrame' ./internal/sandbox/headerproxy

## Cost

As with any other host, a reset can destroy messages that are on their way, and a connection that only the server has closed lasts until the guest closes it.
A WebSocket that is broken off for quoting a secret now ends with a reset.

## Review

Another model found [RZL-1](RZL-1.md). It also ran 4,500 WebSockets whose ends sent junk, masked frames and split quotes, and ended in random ways. The node did not panic, no goroutine was left, and no guest saw the start of the secret.
