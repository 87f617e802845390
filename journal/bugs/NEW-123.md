# NEW-123. Repair counted a forged copy as one of the three

## How it showed

The audit's inventory had it under R3. Somebody who can write a server's disk replaces a pack with other bytes and a good checksum. Readers refuse those, and go to another copy.
But repair left the forgery, and could copy it to a server that had lost the pack. Once it had copied a forged object of the catalog to three servers, it removed the true copies as spares.

## Cause

A pack's checksum needs no key. Its frames are authenticated, but only the index says where they are.

## Fix

A pack now has a tag of all its bytes, under its save's key. The catalog's objects and the wrapped key had tags already, which repair now checks.
Repair reads copies until it finds an authentic one, or pieces one together. Every copy that is not authentic then counts as damaged, and is replaced.
`torpor store check`, on which a retirement rests, counts a pack's copies by the same rule.

The lack of a tag alone condemns no copy, since older packs and some objects have none. So a forger gains nothing by making a pack look old, and no mistake about a key can make repair destroy a pack.
If no true copy can be reached, repair may still copy a forgery. It replaces those copies when a true one is back, and before it removes that one.

## Test

    go test ./internal/storage/store/repair -run 'Forged|NoProof'
    go test ./internal/storage/datakey -run TestNoForgeryIsAuthentic
    go test ./test -run TestAForgedCopyIsMended

`TestForgedCopiesOfAnObjectDisplaceNoTrueOne` wanted the one true copy to stay on its retiring server. It now wants true copies on all three servers that stay.
`TestAFlippedBitInAPackIsAnErrorOrHarmless` knows where the frames end, which is now 16 bytes earlier.

## Cost

Each pack has 16 more bytes, and a save and the scrubber each make one more pass over it, with GCM's hash. Old and new nodes read each other's packs, so the format keeps its number.

## Review

The reviewer found no new bug. No object is put both with a tag and without one, so a true copy cannot be taken for a forgery, and the tag's nonce is no frame's.
The tests of packs, copies, keys, costs and forgeries pass, and the three that changed are as strict as they were.

`TestScenarios/full-cluster` failed once, when the machine's wall clock jumped 38.6 s ahead. Each complaint that it printed compared a guest's clock with the test's. It passed with no such jump.

`torpor store check` counts copies that have no valid tag if it reaches none that has one, since it cannot tell them from old packs.
