# DSG-5. A fork or a rewind of a locked actor repeated its outbound call at every request

## How it showed

A model that read the design suspected it, and one that tested the operator's tools saw a fork make its call 17 times in 25 s.

## Cause

No copy of a head took `Record.Split` along.

## Fix

A fork, a snapshot, an export and a copy of a template take `Split.OfCopy`. An actor that resumes from one, by a creation, an import or a rewind, is on trial.
A snapshot and an import store it only from format 11. Earlier snapshots lack it.

## Test

    go test ./internal/registry -run TestEachCopyOfASplitHeadGetsOneTry

## Cost

The first answer of each such copy is durable.

## What else was considered

To move the field into `Head`. It changes while the head stays, and heads are compared to tell commits apart. Templates and exports do not store a `Head` either.
