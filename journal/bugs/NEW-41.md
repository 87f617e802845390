# NEW-41. A store that is put back under a running writer goes unnoticed

This is open.

## How it showed

The newest segments were taken from the store while its writer ran, as when a bucket is restored in place. The next change was confirmed, although the catalog had a hole before it.

## Cause

A writer compares the store with the registry only at the start of its term. Its next segment then has the mark, so later checks pass too.
The hole is mended when the writer next reads the whole catalog, within ten minutes. A rebuild before that refuses, or with `--accept-loss` loses the change.
Actors whose packs went with the put-back are reported as damaged.

## Fix

None has been tried. The writer could look for its previous segment along with the closure, before each rise of the mark, and the check would have to follow the chain back to the mark.
That adds a read to every answer's wait.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestAStoreThatIsPutBackUnderItsWriter

## Cost

None so far.
