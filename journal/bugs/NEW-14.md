# NEW-14. A quote of a secret that stalls for a second gives the guest its first part

## How it showed

A server sent all but the last byte of the key, and that byte two seconds later. The answer was broken off, but the guest had the rest.

## Cause

The node lets go of the bytes that it holds back once the server has been silent for a second. See [SEC-3](SEC-3.md).

## Fix

It is open, and we see no sound fix. To hold those bytes for good would keep the last message of many binary streams from the guest, for as long as the server is silent.
To hold them only if they match the key's start would let a guest test its guesses, one byte at a time.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/headerproxy -run TestAQuoteThatStalls

## Cost

None.
