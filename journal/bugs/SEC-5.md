# SEC-5. Single bytes for a guest that did not read cost 700 bytes each

## How it showed

1 MB in writes of one byte, on 128 connections, held 280 MiB or more.

## Cause

The stack keeps each write as a segment, and counts only its payload against the send buffer.

## Fix

`conn.Write` sets the buffer for each write. One of less than 4 KiB goes in only while less than 32 times its size is waiting, so about 300 small segments can wait at most.

## Test

`go test ./test/hostile ./internal/sandbox/network -run TestSingleBytes`

## Cost

A small write that follows large ones waits until the guest's kernel has taken them. That was not measured.

## Review

A second engineer read the change for a writer that would never be woken, and found none. The reproductions lost only their marks.
