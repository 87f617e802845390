# NEW-151. After a wake, a watched file gave EBADF if the host had no descriptor to spare

## How it showed

The audit's inventory called it G9. A guest woke, opened files until it got `EMFILE`, and then got `EBADF` from a `chmod` of a file that it watched.

## Cause

A restore leaves a watched file unopened until its first use. Other files could take the descriptor that it had held before the save.

## Fix

With patch 0186 the restore sets a spare descriptor aside for each such file, and exchanges it for the file if no other is free.
The spares take at most half of the sandbox's limit. So a guest that watches more files than that, and has used up the rest, can still get the error.

## Test

    go test ./test/files -run TestFewDescriptors

## Cost

A restore makes one `dup` for each watched file. The time was not measured.

## Review

It was read, and its test was run again. Nothing was found.
