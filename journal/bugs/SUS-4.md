# SUS-4. One tenant's failing rebases kept another tenant's actor from serving

A model that tested the guards between tenants found it.

## How it showed

Six rebases onto a command that never listens took a node's two turns. Another tenant's actor was put to sleep, and waited 58 s for its trial.

## Cause

Turns went to whoever came first, and were taken after the actor had been put to sleep.

## Fix

A rebase takes its turn first, and only one of each tenant's has a turn or is in line for one. Two tenants that both fail still make a third wait for one turn.
Requests that follow a waiting rebase through the same router are held, since they must not pass it.

## Test

    go test ./internal/router -run TestATenantsRebasesHoldUpNoOther

## Cost

The copy now needs the turn too, so a node copies for two rebases at once, and for one of a tenant's. A fleet's large rebases get `overloaded` sooner.
