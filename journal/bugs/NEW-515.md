# NEW-515. A server could be removed on the proof for a retirement that had been cancelled

## How it showed

Two reviewers of [NEW-289](NEW-289.md) read it. If a retirement was cancelled and begun again during one proof, the first command removed the server.
Packs that it had taken in between then lost a copy. It breaks promise 180. A test of the registry shows it. It has not been seen on a real cluster.

## Cause

The removal asked only whether the server was retiring, and the mark of the second retirement looked like that of the first.

## Fix

Each retirement draws a name, which the server's entry keeps. The removal is conditional on the one that the command's looks were made under.
A command that sees another name begins its looks afresh.

## Test

    go test ./internal/registry -run TestAServerIsNotRemovedForARetirementThatWasCancelled

## Cost

A store server's entry has one more field. Four tests now give `RemoveStore` the server's entry in place of its name, and their assertions are the same.

## Review

The reviewer read the fix, and found no fault. The four changed tests are as strict: each passes the entry of the retirement that it means, and expects what it did before.
With real processes, a dead server and four whose addresses had been reused were retired. No retirement was cancelled there.
