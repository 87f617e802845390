# NEW-620. A store server that was listed by a host name could be counted twice

## How it showed

The fourth tester of the operator's tools found it, with real processes. A server that had been given a name in `--host` was lost, and a new one got its IP address.
`torpor ready` listed both as serving. Packs had two copies in place of three, and the loss of two disks then lost every actor. That breaks the promise of three copies in [store.md](../../docs/store.md).

## Cause

It is the case of [NEW-354](NEW-354.md), whose fix compares addresses as text.

## Fix

A store server resolves its `--host`, and is listed by the IP address on which it listens.

## Test

    go test ./test/scripts -run TestAServerThatWasGivenAHostNameIsNotCountedTwice

## Cost

A server whose name comes to mean another address needs the registry at its next start, as one with no `--host` does.

## Review

The test passes on real processes. A name with several addresses, and IPv6, were only read: the server is listed at the address on which it listens.
