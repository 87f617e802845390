# NEW-772. `cp` dropped FIFOs and split hard links

## How it showed

A folder with a FIFO and a hard link was copied with the status 0 and no warning. The FIFO was missing, the link was a file of its own, and times were cut to the second.

## Cause

The stream had only files, folders and symlinks, and all else was skipped.

## Fix

The stream has hard links, FIFOs and exact times. A hard link may lead only to an earlier entry of the same copy. Sockets, devices and unreadable files are left out, and named in an error once the rest is copied.

The guest's side of a copy is the actor's own guest agent, and an old one refuses the new entries. It is told by the header that it lacks. A copy into it is sent in the old form, and names what that loses.
After a copy out of it, the client lists the folder to name the special files. It cannot learn of hard links there.

## Test

    go test ./test/agent -run 'TestACopyKeeps|TestACopyNames|TestAHostileGuestCannotWriteOutsideACopy'

## Cost

A copy of a folder that has a socket now ends with the status 1. Each copy makes one more call, to learn the version of the guest agent.
