# LIB-5. A guest that was uploading read a clean end when its outside server reset the connection

## How it showed

A model that tested the clients found this. The server sent half an answer and reset. The guest read a clean end in 7 of 8 connections.

## Cause

As in [LIB-4](LIB-4.md), the flow's write took the reset. Its reader closed the guest's side before the writer had reset the flow.

## Fix

The flow writes and reads its server's connection through `wait.Writes`. An intercepted connection uses the same reader and writer.

## Test

    go test -run TestAServersResetThatAWriteTookIsNoCleanEnd ./internal/sandbox/network

## Cost

Each write takes a lock, and each end of a file makes one more system call.
