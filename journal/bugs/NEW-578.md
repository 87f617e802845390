# NEW-578. A rebuild of an old registry refused the names of hosts in `--servers`

## How it showed

The reviewer of [NEW-480](NEW-480.md) found it, with real processes. A server was listed by its IP address, as it is by default, and `--servers` gave its host's name.
The rebuild refused, and said that this server had not been given. Nothing was lost. That breaks promise 188.

## Cause

The fix of NEW-480 took any given address that no list has for that of a server which has moved.

## Fix

The rebuild resolves each given name. If no list has the name, and one has an IP address of that host, it uses that address. `--without` still takes the name as it was given.
Since [NEW-620](NEW-620.md), no server is listed by a name.

## Test

    go test ./internal/storage/store/roster -run TestAServerThatIsGivenByItsHostsNameHasNotMoved

## Cost

One more lookup for each name.

## Review

A second helper read the fix, and rebuilt a real cluster's old registry with `localhost` for a server that was listed as 127.0.0.1.
Each server was listed at its own address afterwards. A host's name in `--without` was checked only by reading.
