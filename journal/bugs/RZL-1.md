# RZL-1. A slow guest lost a WebSocket's last messages after its server had closed cleanly

## How it showed

A model that tested the fix of [RZR-1](RZR-1.md) found it. A server with egress headers sent up to 3 MB and closed, and the guest began to read 9 s later. Of 120 connections, 9 ended with a reset.

## Cause

The server's last bytes had just filled the buffers. TLS then gives up its closing alert after 5 s, and RZR-1's fix took that error for a broken guest.

## Fix

That error is ignored. TCP still ends after the last byte, and a guest that has gone fails a read. All 120 connections then arrived whole.

## Test

    go test ./internal/sandbox/headerproxy -run TestAHalfCloseDoesNotFailIfTheGuestIsSlowToRead

## Cost

None. Such a guest gets no closing alert from TLS, as before RZR-1's fix: 10 of the 120 had none.
