# NEW-123. Repair counts a forged copy as one of the three

This is open.

## How it showed

The audit's inventory had it under R3. Somebody who can write a server's disk replaces a pack with other bytes and a good checksum. Readers refuse those, and go to another copy.
But repair leaves the forgery, and may copy it to a server that has lost the pack. So the pack has fewer than three true copies.

## Cause

A pack's checksum needs no key. Its frames are authenticated, but only the index says where they are.

## Fix

Since [NEW-122](NEW-122.md), repair logs the copies of a checkpoint's pack that differ, and harms no true one. A vote among the copies would let two forgeries destroy the true copy.
The copies of a wrapped key differ rightly, so repair does not compare those of any object. If it has copied a forged object to all three servers, it removes the true copies as spares.
A retirement counts forged copies too.
The cure is a tag over the whole pack, under the data key. That changes the format, and has not been tried.

## Test

    KNOWN_BUGS=fail go test ./internal/storage/store/repair -run 'TestAForgedCopyIsReplaced|TestForgedCopiesOfAnObjectDisplaceNoTrueOne'

## Cost

None so far.
