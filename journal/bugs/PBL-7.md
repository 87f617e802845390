# PBL-7. The join file took any word for an address

## How it showed

A model that tried public bug reports found it. `http://HOST:7440`, `HOST,` and the port 74400 were read with no error. A file with only CR for its line ends, and a comment first, was read as empty.

## Cause

Whatever did not split into a host and a port was taken for a host.

## Fix

A host must be a name or one machine's IP address, and a port a number from 1 to 65535. Any other line is refused by its number, as is one with a character that cannot be seen. CR ends a line.

The first fix refused `0.0.0.0` too. But `torpor cluster init` writes that for a server with `--host 0.0.0.0`, and such a cluster serves on one machine. Its nodes would not have started after an upgrade.

## Test

    go test ./internal/storage/store/roster -run JoinFile

## Cost

None.
