# SDK-5. Behind a proxy, a cut link can hide a rollback from an E2B client

## How it showed

A model that tested the clients found it. A node crashed, and the link from the proxy to the client lost packets during the client's next call. Its later calls read the old file with no error.

## Cause

The router counted a client as told once its TCP peer had acknowledged the error. Behind a proxy, that peer is the proxy.

## Fix

Behind a proxy, a client from before the crash is never counted as told, so its calls fail until its program connects again. At E2B a crashed sandbox is gone altogether.
A client that connects afterwards has lost no work itself. It is told once, and that notice can still be lost with its link.

The SDK echoes nothing from an answer, so a client that has read the error sends the same bytes as one that has not. To tell it N times would only move the fault to N lost answers.
The bug was first left open for that reason, since this fix breaks programs that go on after the error. A wrong answer is the worse of the two.

A request has come through a proxy if it has `X-Forwarded-Proto`, `X-Forwarded-For`, `Forwarded` or `Via`, or is from `--trusted-proxies`. One that ends TCP and is none of those cannot be seen.

## Test

    go test ./test/lifecycle -run TestAProxyHidesNoRollback

## Cost

Programs behind a proxy must connect again after a crash.
