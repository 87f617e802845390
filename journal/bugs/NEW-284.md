# NEW-284. A recursive watch missed a file that was replaced by a rename

## How it showed

The tester of the clients found it, with no fault. A program made a folder and a file in it, and a second later renamed another file over that one. The watch said nothing, in 5 of 6 tries. That breaks promise 155.

## Cause

A watch reports what it finds in a new folder, and drops the next event that brings that name, as a duplicate. It did so even if the event brought another file.

## Fix

The event of a rename is dropped only if the name still leads to the file that was found.

## Test

    go test ./internal/agent -run TestAWatchReportsAFileThatReplacesOneThatItHadFound

## Cost

One `lstat` for each file that is found in a new folder.

## Review

The first case was run again, and 0 of 6 events were lost. Reading found nothing more.
