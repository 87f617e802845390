# NEW-151. After a wake, a watched file gave EBADF if the host had no descriptor to spare

## How it showed

The audit's inventory called it G9. A guest woke, opened files until it got `EMFILE`, and then got `EBADF` from a `chmod` of a file that it watched.

## Cause

A restore leaves a watched file unopened until its first use. Other files could take the descriptor that it had held before the save.

## Fix

With patch 0186 the restore sets a spare descriptor aside for each such file, and exchanges it for the file if no other is free.
The spares take at most half of the sandbox's limit. So a guest that watched more files than that, and had used up the rest, could still get the error.

Patch 0426 refuses a watch beyond that half with `ENOSPC`, which is what Linux gives at its own limit, and what watchers know how to explain.
To count only the watches would not have done: each folder above a watched file needs a spare too. So it counts every dentry that is not merely cached.
Under a limit of 1,024, a guest with each file in a folder of its own gets about 230 watches. A node with a lower limit than the last one can still give `EBADF`, which is why files.md asks for the same limit everywhere.

## Test

    go test ./test/files -run TestFewDescriptors

## Cost

A restore makes one `dup` for each watched file. The time was not measured.

## Review

It was read, and its test was run again. Nothing was found.
