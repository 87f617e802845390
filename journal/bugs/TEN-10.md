# TEN-10. Refused events held up all later ones

## How it showed

A model that tested the tenants found it. Behind 64 events that a receiver refused for good, no later event was sent. It is also PUB-3.

## Cause

Each round began at the oldest event, and stopped at a page that failed whole, which it took for a receiver that is down.

## Fix

Two places outlast the rounds. Each new event is tried once as it comes, whatever became of the earlier ones. The repeats go on from where they last stopped,
and stop at a failed page only while the receiver takes nothing at all.

## Test

    go test ./internal/service/webhook

## Cost

A receiver that is down gets one try of each new event, at most 256 a second, besides 64 repeats a round.
