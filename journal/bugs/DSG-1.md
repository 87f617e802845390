# DSG-1. A request that never ran got `already_ran` after a rebase, or after a pause and a reboot

## How it showed

A model that read the design suspected it, and two that tested it showed it. A write waited in the backlog of a busy server, and the memory was given up. Its repeat got `already_ran`, and both lists were empty.

## Cause

A request that was cut counted as run, unless a plain reboot had found that its guest had not read it.

## Fix

Every request that ends with no response has an unknown outcome, in the ledger and in `in_part`. The question to the guest's kernel is gone. [The fate of a request](../fate-of-a-request.md) has the design.

## Test

    go test ./internal/router -run TestARequestThatItsGuestNeverRead

## Cost

A request that the guest did finish after the cut is also said to have an unknown outcome. A reboot no longer waits up to 300 ms for the sandbox.
