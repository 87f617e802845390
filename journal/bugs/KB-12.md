# KB-12. Two forged copies of a pack made repair overwrite a true one

## How it showed

[NEW-731](NEW-731.md) left it, and a model that worked on the store showed it on real store servers. Two had a forgery of a template's pack, and the third had the true pack with one byte flipped. Repair overwrote the third.

## Cause

Two copies that agree count as proof for a pack that has no tag. Repair told such a pack by the lack of a nonce in its name, and a template's pack has no nonce in any format.

## Fix

Repair also reads each copy's header, even a damaged copy's. If any names a format that has tags, only a tag is proof. A forgery cannot get round that by naming an old format, since the true copy's header counts too.
That fails only if the rot is in those ten bytes.

A pack from before format 5 may have no tag. Its three copies then look the same whether two are forged and one is true, or all are true and one has rotted further.
Its frames have tags, but only an index says where they end, and repair has none. That kept the bug open for a round.

No index is needed. A frame's nonce is its offset, so repair tries each possible end until the frame opens, and goes on from there. The next frame's codec is not encrypted and is 0 or 1, which leaves one end in 128 to try.
Repair now overwrites a damaged copy of such a pack only if every frame of its own bytes opens, and no copy is longer, since a forger could cut frames off. The damaged copy then has nothing true that they lack. Otherwise it stays where it is.
A damaged copy's length also comes from its server's index. Without that, one that could not be read at all counted as empty, and two short copies replaced it.

| other way | why it lost |
|---|---|
| Stop opening formats 3 and 4. | Stored data must go on opening. |
| Spare every rotten copy. | It brings NEW-731 back, and rot is far likelier than forgery. |
| Set the doubtful copy aside under another name. | It needs a name, a collector and a way back, and nobody would learn which copy was true. |
| Rewrite the pack in today's format. | A new tag would vouch for forged bytes, unless the frames were proved first. |
| Take an equal checksum for proof. | XXH3 is no defence against a forger. |

## Test

    go test ./internal/storage/store/repair -run 'TwoForgedCopiesOfAPackWithNoNonce|NoTag'
    go test ./internal/storage/checkpoint -run Format3IsProved

## Cost

One more read of a damaged copy, and a search of the pack, only when one with no tag has a damaged copy. Rot that raises an old pack's format in one copy keeps that copy from being mended.

## Review

A model read the fix, repeated its test four times, and found no fault. It tried no forgery on a cluster.
