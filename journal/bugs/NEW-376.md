# NEW-376. A cancellation listed a retired server again, and two retirements counted on each other

## How it showed

The reviewer of [NEW-289](NEW-289.md) found it by reading, and showed it on a real registry. If the removal came just after `torpor store retire --cancel` had read the list of servers, both commands succeeded.
One said that the server could be stopped, while the other had put it back in use. And two retirements that began together could leave two servers for three copies. It breaks promises 161 and 180.

## Cause

The command read the list, checked it, and then wrote the server's whole entry with no condition.

## Fix

The check and the write are one transaction (`MarkRetiring` in `internal/registry/retiring.go`). A cancellation that comes too late says that there is no such server.

## Test

    go test ./internal/registry -run TestARetirementIsMarkedInOneStep

## Cost

None.

## Review

A second engineer found no fault in the transaction, and it keeps a mark of filling. On a real cluster two retirements began together 30 times, and one was refused each time.
That is the script of [NEW-353](NEW-353.md), which is the same bug.
