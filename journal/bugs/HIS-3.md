# HIS-3. A request that its guest never read got `already_ran`

It is what [REC-5](REC-5.md) left.

## How it showed

A model that checked a record of clients left a request in the backlog of a busy server, and rebooted the actor. A pause did the same to a request with a large body.

## Cause

A request counted as having reached its guest once it had a connection.

## Fix

A reboot first asks the guest's kernel how much of each unanswered request has been read. If that is not all, or if the node itself cuts a request that it has not finished writing,
the repeat gets `rolled_back` with `in_part`, which says that the outcome is unknown. That holds for serial requests too.
A whole request that a pause leaves in the backlog still counts as run, since the guest reads it after its wake.

## Test

    go test ./internal/router -run TestARequestThatItsGuestNeverRead

## Cost

A reboot with unanswered requests waits for the sandbox, for at most 300 ms.
