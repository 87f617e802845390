# SEC-6. Unfinished handshakes on an internal port filled its process

## How it showed

15,600 connections, each with most of a TLS hello, took a node to 2 GiB in 8 s.

## Cause

Only a handshake's time was bounded. The reproduction passed on a slow machine, where handshakes timed out as fast as it made them, so it now gives the node a long lease.

## Fix

Package `handshakes` keeps a process's newest 1,024, and closes the oldest. The nodes' port, the members' two ports and the store servers' four use it. SeaweedFS has a copy, in patch 0010.

## Test

`go test ./test/hostile -run Handshakes`

## Cost

A goroutine for each handshake, and one more patch. A flood can close a real handshake that is slow, which is then tried again.

## Review

A second engineer found that a node has one connection to each other node, so a cluster whose nodes all connect at once stays under 1,024 handshakes at a node's port up to about that many nodes. No such cluster was run.
The reproduction's longer lease keeps more handshakes open, and its bound is the same, so it is stricter.
