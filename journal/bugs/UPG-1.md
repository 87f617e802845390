# UPG-1. A lone router's 504 for a rewind had no `Idempotency-Key`

A model that tested upgrades and the operator's tools found it.

## How it showed

A rewind with no key went through a lone router, and its node stalled. The 504 named no key, and the node made the rewind later. The client could only send a new one, which undid the writes since.

## Cause

The router passed the call on before any key was made, so only the node's answer had one.

## Fix

The router makes the key, with [RCR-6](RCR-6.md). The script that showed the bug holds.

## Test

    go test ./internal/gateway/api -run TestAPassedRewindHasItsKeyEvenIfItsNodeNeverAnswers

## Cost

None.
