# PBL-3. A watch of a file was not told of some changes to its links

## How it showed

A model that tried public bug reports found it. A rename over a watched file that was open gave no event, where Linux gives `IN_ATTRIB` at once.

## Cause

gVisor told a rename's watchers nothing of the file that it replaced. A comparison of each call with Linux found four more.
On the volume, `link` told nobody, and neither did the `unlink` of a name that had no dentry. The removal of any one name ended every watch of the file.
In a tmpfs, a rename onto another link of the same file removed a name.

## Fix

Patches 0425 and 0429 mend all five. The hard one is a watch whose own name is removed: the sentry knows a file only while it has a dentry, and the other names may have none.
So the deleted dentry is kept, as that of an open file is, and saves and restores already know those.
It is moved under the root, or its hold on its folder would have put off that folder's `IN_DELETE_SELF` for good, as after `rm -r node_modules` with pnpm.

A test of six threads that race on four names then hung, on the old build too. A one-shot watch that ended took two locks in the wrong order. Patch 0430 mends that.

What is left is in files.md: hard links in an overlay, and two cases in which `IN_DELETE_SELF` comes at once, where Linux 7.3 waits for a close.

## Test

    go test ./test/files -run 'Stories/(watched_links|random_watches|watch_races|removed_watch)'

## Cost

Once a guest has had a watch, the `unlink` of a name that has no dentry makes one more `statx`. That was not measured.
