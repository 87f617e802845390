# SEC-1. A stranger with no token could fill a node's memory through the API's port

## How it showed

A stranger sent forged signed URLs with large heads and an unread body, and hung up. With 1,000 E2B sandboxes, the node went from 115 MiB to 2 GiB in eight seconds.

## Cause

Any number of requests could wait for the search of signatures. The listener closed their connections and stopped counting them, but net/http does not notice a close while a body is unread. So each handler went on waiting, with its head.

## Fix

A request's context now ends when its connection is closed, so whatever the listener stops counting also ends. That holds for every wait that comes before a token is checked. Besides, only 256 requests from one address may wait for the search.

## Test

    go test ./test/hostile -run TestAStrangerWhoHangsUpCannotFillTheNode
    go test ./internal/gateway/... -run 'TestSheddingEnds|TestOneAddressCannotCrowdOut'

## Cost

A burst of more than 256 signed URLs that name no sandbox, from one address, gets 429. Behind a proxy all clients have one address, so a stranger there can have such URLs refused. No other call is affected.

## Review

A second engineer ran the attack on a real node, with a bystander at another address. The node went from 119 MiB to 267 MiB. All 984 of the bystander's calls with a token were answered, within 121 ms.
But 91 of its 113 signed URLs lost their connections, which is [NEW-15](NEW-15.md).
