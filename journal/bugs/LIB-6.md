# LIB-6. A guest that was sending on a WebSocket read a clean end when its client reset

## How it showed

A model that tested the clients found this, in 4 of 8 connections.

## Cause

As in [LIB-4](LIB-4.md), the gateway's write took the reset. Its read got the end of the file, which the node passed on as a half close.

## Fix

The listener's socket writes and reads through `wait.Writes`. That is below TLS, which takes the end of the file between two records for a clean one.

## Test

    go test -run TestAResetThatAWriteTookIsNoCleanEnd ./internal/gateway/listener

## Cost

Each write takes a lock, and each end of a file makes one more system call.
