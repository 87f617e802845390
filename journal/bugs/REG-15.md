# REG-15. A second copy of a transaction undid a build's retirement, or brought back a deleted secret

## How it showed

A late copy of a call that lifted a retirement undid a later retirement. If the answer to a secret's first write was lost, and the secret was deleted before the next copy arrived, the secret was made again.

## Cause

`SetBuildRetired` had no condition. `Secrets.Change` knew its own write only while that was still the stored value.

## Fix

Both now use `Registry.writeGuarded`. The write is conditional on a guard key, and puts a nonce there. If the condition fails, the caller reads the guard's
history back to the revision that it had seen, and so learns whether an earlier copy was applied. If that history has been compacted, the answer is `unconfirmed`.

## Test

    go test ./internal/registry -run 'TestALateCopyDoesNotUndoTheRetirementOfABuild|TestARepeatedWriteDoesNotBringBackADeletedSecret'

## Cost

A retirement takes one more read. A write that loses a race takes one more read for each write that came between. Neither was measured.

## Review

A second engineer read `writeGuarded` for a late first copy, an absent guard, a guard that several owners share and a compacted history, and found no fault.
The reproductions are unchanged, and pass.
