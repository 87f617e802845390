# NEW-112. A node that had been silent answered a request whose delivery the registry had lost

## How it showed

The audit's inventory called these D8 and D12: two members start without writes that only the third has, or a running registry is put back within seconds.
[REG-10](REG-10.md) closed most of that, since nothing is shown before the catalog has it, and a registry that lacks a segment is refused.

One case was left. A node made a delivery, and was frozen before any segment had it. The registry went back to just before that, and moved on.
When the node thawed, its wait for the catalog and its confirmation both passed. So the answer left, and the same id could run again. A commit or a revocation could be confirmed in the same way.

## Cause

A wait for the catalog compares revisions, and the new history had reached the same number. The check after losing touch passed, because the store had nothing of the lost history.
The check's own reads of the mark also let waiters go before it had ended.

## Fix

A client remembers its latest write until the mark covers it (`registry/unrecorded.go`). After losing touch it looks for that write in the registry's history, and the node stops if it is gone.
If the history has been compacted, the node goes on only if some member has run all along. A check's reads no longer move the mark that waiters see.

What is lost in D8 and D12 is now only what no client has seen, so the documents no longer list them as exceptions.

## Test

The first fails without either half of the fix. They make a node's calls against a registry of one, and not against three members.

    go test ./internal/catalog -run 'TestNoAnswerLeavesForADelivery|TestANodeGoesOnIfTheRegistryHasKept|TestANodeThatWasOnlySilentNeedsNoHistory'

## Cost

A check after losing touch makes one or two more reads. A node stops needlessly if it is silent while all the members restart and compact, and its last write has been changed since.

## Review

A reviewer saw the test fail without the look for the write. A client remembers only puts, but the deletion of an actor, a template, a secret, a token or a store server makes a put too.
The members compact only up to the mark, so a needless stop takes a node that misses the mark's rise, a compaction, and the restart of every member that it knew. No fault scenario is made of those.
