# NEW-476. With an egress header, the node changed a request's path

## How it showed

The third tester of the clients found it, with no fault. `/projects/team%2Fapp/branches/fix%2Fa|b` reached its server
as `/projects/team/app/branches/fix/a%7Cb`, with the secret. That breaks promise 222.

## Cause

If a path has one byte that Go would escape, such as `|`, `net/url` decodes all of its escapes and encodes it afresh.

## Fix

The proxy sends the path as it came (`keepPath`). Go cannot do that for a path that begins with `//`, so there it escapes only the bytes that need it.
The tester also saw that `Forwarded` and its kin are dropped. They can steer a request, so that stays, and secrets.md now says so.

## Test

    go test ./test/scripts -run TestAnEgressHeaderLeavesThePathAlone

## Cost

None.

## Review

The reviewer read it, with paths that begin with `//` and targets that name a host in mind, and ran its test. Nothing was found.
