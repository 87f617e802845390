# PBR-1. An append on a mounted bucket overwrote what another writer had added

## How it showed

A model that tried other projects' public bug reports found it with `s3fs`. The bucket had two of the three lines.

## Cause

When a FUSE entry had run out, gVisor looked the name up again, and threw away the attributes that came back. An append then began at the old size.

## Fix

Patch 0681 takes the attributes from each lookup. We read each other use of the cached size against Linux:

| use | result |
|---|---|
| A seek to the end | It never asked the server. It now does if the attributes have run out. |
| A read past the cached end, and `stat` | They asked already. |
| An append through a descriptor that has stayed open | It uses the cached size, as Linux does. |
| Two hard links | By reading, each name has its own cached size, where Linux has one. `s3fs` has no hard links. It is not mended. |

## Test

    go test ./test -run TestAnAppendOnFUSEFollowsWhatOthersHaveWritten

It failed without the fix.

## Cost

One more request to the FUSE server for some seeks. An actor keeps the bug until it is rebooted onto this sandbox build.

## Review

A model that tested this fix found that it let a save set a file's size back. That is [XRQ-1](XRQ-1.md).
