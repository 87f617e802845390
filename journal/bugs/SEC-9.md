# SEC-9. A sentry could make the node hold 64 KB for each byte

## How it showed

Segments of one byte, out of order and in padded frames, held 723 MiB on 100 connections.

## Cause

The whole frame was copied. The stack counted only the packet, and kept the copy.

## Fix

Only the packet is copied.

## Test

`go test ./internal/sandbox/network -run TestPaddedFramesCannotFillTheNode`

## Cost

None.

## Review

A second engineer read the change, and found no hole. The reproduction lost only its mark.
