# CON-9. A command's input went to the next actor of the same id

## How it showed

A model that tested the clients found it. An `exec` was stopped, and its actor was deleted and made again. When it went on, its input reached a process of the new actor, and it exited with 127.

## Cause

The guest agent's client bound its calls only to a count of rollbacks. The command line took every `not_found` of the guest agent for a missing command.

## Fix

`UntilRollback` and the command line bind the uid too, and so do all streams, copies and signals that begin with those. Only a failed start gives 127.
A `Session` no longer takes the next actor's count for a rollback of its own. A client from `Expecting` knows no uid, so each of its commands and copies reads one as it begins. `BoundTo` also binds a series of them.

## Test

    go test ./client/agent -run TestABoundClientDoesNotReach
    go test ./cmd/torpor -run TestOnlyACommandThatDidNotStart

## Cost

One more header in each call. A client from `Expecting` reads the actor's status once for each command or copy, as a plain client does.

## Review

A model that did not write the change read the two edited tests, in `doubt_test.go` and `wait_test.go`. Both are as strict as before: their faults, limits and assertions are the same.
Each now gets its client from `BoundTo`, so the fake router's answers still go to the command, and not to a read of the status.
No test times that read for a client from `Expecting`. The case of a stopped `exec` was not run again on a cluster.
