# NEW-513. A client could forge the runtime's headers with a dot

## How it showed

The reviewers of [NEW-400](NEW-400.md) named it, and a test showed that `Torpor.Seq` passed `Scrub`. PHP gives that the same name as `Torpor-Seq`.
That breaks promise 79. It has not been tried on PHP itself.

## Cause

`Scrub` took only an underscore for a hyphen.

## Fix

It now takes all punctuation for a hyphen when it looks for the runtime's headers. Other headers pass as before.

## Test

    go test ./internal/node/peer -run TestScrubTakesAnyPunctuationForAHyphen

## Cost

Headers such as `Torpor.Seq` no longer pass, in either direction.

## Review

On a real cluster, `Torpor.Seq` did not reach the guest, and `A.B` did. Nothing was found.
