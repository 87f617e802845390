# KB-18. A program could read a part of an upload to a file that had a hard link

## How it showed

A model that read [NEW-771](NEW-771.md) listed it, and another showed it. During ten uploads, a reader saw a part or a mixture 34 times.

## Cause

Such a file was overwritten in place, so as to keep its links.

## Fix

The guest agent finds the file's other names, links the new file once for each, and renames those links into place. It looks in the file's folder first, and then ever further up, and stops when it has as many names as the file has links.
To rename over the one name alone would have been simpler, but would leave the others with the old bytes.

The search holds up the actor's next call, so it ends after 5 s. A file whose names are not all found by then is still overwritten in place.

## Test

    go test ./internal/agent -run TestAnUploadToAHardLinkIsWhole

Two tests of the overwrite had used a hard link to reach it. They now also give the search no time.

## Cost

An upload to a file whose other name is far away lists the folders between them. For a moment, one name has the new file and another the old.

## Still open

`TestAnUploadIsWholeThoughItsHardLinksAreNotFoundInTime` shows the mixture, with a search that has no time. A file system does not list a file's names, so the search cannot be made short.
An upload must then split the links, be refused, or be written in place. The first two would break programs that work today.
