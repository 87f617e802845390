# OPS-5. A copy of a lone node ran beside the original, and the two destroyed each other's actors

## How it showed

The folder of an idle `torpor up` was copied, and the copy was started on the same `--store`. Both confirmed durable writes, and the actor could then never wake.

## Cause

Only a rebuild asked whether the store was in use, and the copy's registry needed no rebuild. Each node replaced the other's packs and segments without noticing.

## Fix

A put never replaces other bytes, in a folder or a bucket. A client that meets them puts and deletes nothing more, and its node stops at once.

That alone is not enough, because an idle writer uses numbers up, so two writers need never meet. So the copy is also refused at its start.
In a folder, a lone node holds a lock. There is one for each generation, so that a rebuild can still supersede a frozen node.
In a bucket, a lone node makes the inquiry that a rebuild makes.

That inquiry cannot find an original that is frozen or cut off at that moment.
Such a pair on a bucket is found out only later, when one of them meets the other's segments.

## Test

The script failed before the fix.

    go test ./test/scripts -run TestAClonedNodeDestroysNothing
    go test ./test -run 'TestACopyOfALoneNodeRefusesItsStore|TestANodeStopsWhenItMeetsOtherBytes'

## Cost

A lone node on a bucket takes 3 s longer to start, except the first time. A bucket's service must accept `If-None-Match: *`. A folder has one more file, `torpor-lock`.

## Review

A second engineer used the copy and the original one after the other, and that destroyed the actor. It is [NEW-40](NEW-40.md), and is mended. Two that started together on a bucket both went on.
Each now puts its name in the inquiry, and only the last goes on (`TestOfTwoCopiesThatStartTogetherOneIsRefused`). A copy beside a frozen original is [NEW-42](NEW-42.md), which has since been mended.
The inquiry is a put, so by the code a lone node that has crashed does not start while its bucket refuses every put. That was so, and is [NEW-111](NEW-111.md).
