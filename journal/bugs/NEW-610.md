# NEW-610. `torpor actor cp` wrote a folder through a symlink, and overwrote other files

## How it showed

The fourth tester of the clients found it, with no fault. The target had `node_modules/util` as a link to `../lib/util`, and the source had a folder of that name.
The copy replaced the files of `lib/util`, and ended with 0. It did so in both directions. That breaks promises 146 and 153.

## Cause

When a folder's name was taken, the copy asked whether it was a folder in a way that follows links.

## Fix

It no longer follows them. The copy fails and names the link, as `cp -r` does. The tester's script passes on a real cluster.

## Test

    go test ./internal/agent/tree -run TestAFolderIsNotCopiedThroughALink

## Cost

A copy of `lib` or `bin` onto a guest's `/` is refused where those are links into `/usr`.

## Review

On a real cluster, a copy onto a link was refused, and the file behind the link was kept. A copy into a linked folder that the command names still works, also a second time. A copy out was only read.
