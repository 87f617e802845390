# NEW-501. `torpor store check` passed while the catalog or the data key lacked copies

## How it showed

It was suspected from reading, and the first test below showed it. The command said that the least count of good copies was 3, with fewer of the data key, without which nothing can be read.
`torpor store retire` rests on the same check when a server is down.

## Cause

The command counted the copies of checkpoints' packs only. It read one copy of the key and of the catalog.

## Fix

It counts the authentic copies of the key, and of each object that the catalog needs (`Catalog.VerifyCopies`).
A sound catalog has objects that lack copies, such as a segment whose put failed or is under way. So each such object is hidden,
and is a problem only if the catalog does not reach the registry's mark without it.

## Test

    go test ./cmd/torpor -run TestTheCheckCountsTheCopiesOfTheCatalogAndTheKey
    go test ./internal/catalog -run TestOnlyTheObjectsThatTheMarkRestsOnNeedAllTheirCopies

## Cost

The check reads the catalog four times, where it read it once. Changes that only an interim segment has are beyond the mark, so their two copies pass.

## Review

With real processes, the check raised no false alarm under load, straight after restarts of one and of two killed servers, or after a full store. A dead server was still retired, in 20 s.
