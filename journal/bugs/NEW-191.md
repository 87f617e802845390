# NEW-191. Spaces that keep an answer alive did not reach the guest

The fix of [NEW-14](NEW-14.md) caused it.

## How it showed

Its review found it. Some servers send a space every few seconds while they work, so that their clients do not time out. From a host with egress headers, the guest got none until 256 had come.

## Cause

A key may have a space in it, so spaces were held back as its possible start.

## Fix

What is held back begins at a byte that is not a space or a tab. No secret is searched for with those at its start, so this tells a guest nothing.

## Test

    go test ./internal/sandbox/headerproxy -run TestSpacesThatKeepAnAnswerAliveDoNotWait

It failed before the fix.

## Cost

None. Dots that a server sends for the same purpose still wait.

## Review

It was read, and not run again. Only spaces at the start of what is held are let through, and secrets are trimmed, so a secret with a space in it is still held from its first byte.
