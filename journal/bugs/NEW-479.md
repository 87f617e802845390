# NEW-479. An E2B pause that was refused destroyed the memory that an earlier pause had saved

## How it showed

The third tester of the clients found it, with no fault. A sandbox was paused with its memory, and then paused with `keepMemory: false`.
That got 409, which means that nothing was done, but every process was gone. That breaks promise 83.

## Cause

Every such call rebooted the sandbox, since it might be the repeat of one that had not finished.

## Fix

The workspace records whether its present pause was to drop the memory. Only then does a further call reboot it.

## Test

    go test ./test/scripts -run TestARefusedPauseKeepsTheSavedMemory

## Cost

A workspace has one more field, which older data may lack.

## Review

On a real cluster, a second pause without memory got 409, and the guest kept its memory and its timer. By reading, a repeat of a first pause without memory still reboots.
Nothing was found.
