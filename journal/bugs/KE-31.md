# KE-31. Work after the start of a response was undone with no entry in `lost`

## How it showed

A model that read the documents listed it, with the body that a guest leaves unread. The first has since been shown on a real cluster, and the second has not.

## Cause

`lost` names requests whose work up to the start of the response is gone. Later work counts as work under a hold, whose loss raises `Torpor-Rollbacks`.

## Why it stayed

A client takes an entry in `lost` to mean that it may send the request again. The checkpoint holds the first part of this one, so that part would be done twice.
A client that needs all of it saved can send `Torpor-Durable`, which also holds back the end of the answer.

A guest that has answered, and reads nothing of a large body for 8 s, looks the same whether it has refused the body or will read it later.
To wait longer would hold up the answer of the first kind. The second gets a reset, and so never takes a part of the body for the whole.

## Fix

Such a request is now in `in_part`, and still not in `lost`: see [split-requests](../split-requests.md).

The status tells the two guests with an unread body apart. A refusal stays true whatever becomes of the body, and gets out. A 2xx answer does not, and is broken off, unless the guest's kernel has the whole body.

## Test

    sudo go test ./test/durable -run TestLostListsARequestWhoseLateWorkIsUndone
    sudo go test ./test/requestpath -run TestARequestThatIsCutShortNeverLooksWhole

## Cost

A guest that means to ignore a large body, and keeps its connection open, has its success reported as `interrupted`.
