# SEC-1. A stranger with no token could fill a node's memory through the API's port

## How it showed

A stranger sent forged signed URLs with large heads and an unread body, and hung up. With 1,000 E2B sandboxes, the node went from 115 MiB to 2 GiB in eight seconds.

## Cause

Any number of requests could wait for the search of signatures. The listener closed their connections and stopped counting them, but net/http does not notice a close while a body is unread. So each handler went on waiting, with its head.

## Fix

A request's context now ends when its connection is closed, so whatever the listener stops counting also ends. That holds for every wait that comes before a token is checked. Besides, addresses take turns at the search for a signed URL, so one cannot keep another waiting.
A first form of the fix refused more than 256 searches from one address. That broke `TestForgedLinksKeepNoOtherWaiting`, and let a stranger behind a proxy have the links of others refused.

## Test

    go test ./test/hostile -run TestAStrangerWhoHangsUpCannotFillTheNode
    go test ./internal/gateway/... -run 'TestSheddingEnds|TestOneAddressCannotCrowdOut'

## Cost

None is known.

## Review

A second engineer ran the attack on a real node, with a bystander at another address. The node went from 119 MiB to 267 MiB. All 984 of the bystander's calls with a token were answered, within 121 ms.
But 91 of its 113 signed URLs lost their connections, which is [NEW-15](NEW-15.md).

Another engineer read the turns by address, and found that every path leaves its line. The changed unit test is stricter on what matters: the bystander must be served first, where it only had to be served.
It no longer bounds how many wait, which is now the listener's job, and the reproduction checks that.
