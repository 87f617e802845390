# FRO-3. Forks, reboots, rewinds and crashes just after a webhook was set gave no event

## How it showed

A model that tested fronts and proxies found it. With 4,000 tenants, the events of a fork and a reboot in the second after `webhook set` never came.

## Cause

A step took the webhooks from its node's watched copy of the accounts, which is the later the more tenants there are.

## Fix

A step that has an event or a fork reads the accounts, as creations and deletions do.

## Test

    go test ./internal/registry -run 'TestAStepGivesEventsToAWebhookThatWasJustSet|TestARewindsEventHasLabels'

## Cost

One more read of the registry for each fork, snapshot, reboot, rewind and crash.
