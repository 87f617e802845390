# OPR-12. A backup hid a crash from the webhooks

## How it showed

A model that tested the operator's tools found it. When a backup was the first to ask for a dead node's actor, no `actor.crashed` was sent. Its other id is DR-7.

## Cause

The command runs a router of its own, which ends the incarnation. That step takes the webhooks from a copy of the accounts, which only a node kept.

## Fix

The command keeps that copy too. No other command takes a step.

## Test

    sudo go test ./test/backup -run HidesNoCrash

## Cost

A backup reads the accounts.
