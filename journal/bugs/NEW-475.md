# NEW-475. `torpor actor cp work:~ FOLDER` replaced that folder's own files

## How it showed

The third tester of the clients found it, with no fault. The home's contents landed in the folder itself,
so a copy into one's own home replaced one's `.profile`. That breaks promise 227.

## Cause

`~` was turned into `.` before the copy was named, and `.` asks for only what a folder holds.

## Fix

The copy is called `home`. The guest is not asked for the real name, since it could then choose which folder is written. `~/.` still copies the contents.

## Test

    go test ./test/scripts -run TestFourPlainUsesOfTheCommandLine

## Cost

None.

## Review

A second helper copied `~`, `~/`, `~//`, `~/.` and `~/.x` out of a real actor, and `~` to a new name too. Each landed where the help says.
An empty path means `.`, so `work:` still copies only what the folder holds.
