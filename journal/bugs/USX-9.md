# USX-9. Under `npm run`, `exec` took one Ctrl-C for two

## How it showed

A model that tested a new user's work found it. The command was killed before its cleanup.

## Cause

Both the terminal and npm sent the signal, and the second of any two signals was a kill.

## Fix

`exec` shares the nodes' rule: the same signal within 50 ms counts as the first. The test of a second Ctrl-C now waits 100 ms before it sends that.

## Test

    go test ./internal/support/stopsignal -run TestOnlyAQuickRepeat

## Cost

None.
