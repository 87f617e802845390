# KB-12. Two forged copies of a pack made repair overwrite a true one (open for formats 3 and 4)

## How it showed

[NEW-731](NEW-731.md) left it, and a model that worked on the store showed it on real store servers. Two had a forgery of a template's pack, and the third had the true pack with one byte flipped. Repair overwrote the third.

## Cause

Two copies that agree count as proof for a pack that has no tag. Repair told such a pack by the lack of a nonce in its name, and a template's pack has no nonce in any format.

## Fix

Repair also reads each copy's header, even a damaged copy's. If any names a format that has tags, only a tag is proof. A forgery cannot get round that by naming an old format, since the true copy's header counts too.
That fails only if the rot is in those ten bytes.

A pack from before format 5 may have no tag. Its three copies then look the same whether two are forged and one is true, or all are true and one has rotted further.
Its frames have tags, but only an index says where they end, and repair has none. To spare every rotten copy brings NEW-731 back, and rot is far likelier than forgery. A reader still refuses a forged frame.

## Test

    go test ./internal/storage/store/repair -run TestTwoForgedCopiesOfAPackWithNoNonce

Its last case is marked.

## Cost

One more read of a damaged copy. Rot that raises an old pack's format in one copy keeps that copy from being mended.

## Review

A model read the fix, repeated its test four times, and found no fault. It tried no forgery on a cluster.
