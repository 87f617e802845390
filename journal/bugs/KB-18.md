# KB-18. A program could read a part of an upload to a file that had a hard link

## How it showed

A model that read [NEW-771](NEW-771.md) listed it, and another showed it. During ten uploads, a reader saw a part or a mixture 34 times.

## Cause

Such a file was overwritten in place, so as to keep its links.

## Fix

The guest agent finds the file's other names, links the new file once for each, and renames those links into place. It looks in the file's folder first, and then ever further up, and stops when it has as many names as the file has links.
To rename over the one name alone would have been simpler, but would leave the others with the old bytes.

The search at first ended after 5 s, since it holds up the actor's next call, and the file was then still overwritten in place. So the bug stayed, in large trees and on busy machines.
Now the search has no limit. If it ends without all the names, as when one is under a mount, the upload gets 409 and changes nothing.
To split the links then would have been a wrong result in silence. A slow upload is only slow.

## Test

    go test ./internal/agent -run 'TestAnUploadToAHardLinkIsWhole|TestAnUploadChangesNothingIfAHardLinkIsNotFound'

Two tests of the overwrite had used a hard link to reach it. They now use a mount point.

## Cost

An upload to a file whose other name is far away lists the folders between them. For a moment, one name has the new file and another the old.
