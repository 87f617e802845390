# NEW-575. A rebuild of an old registry took a store server for the one that once had its address

## How it showed

The reviewer of [NEW-480](NEW-480.md) found it, with real processes. One store server moved, and a new one was given its old address. The members were then put back
from before that, and the rebuild was given every present address. It succeeded without hearing the server that had moved, and listed both names at the old address.
So nothing could find that server's packs. Two servers that had swapped addresses were each listed under the other's name. That breaks promise 188.

## Cause

The rebuild named each given address from the first list that had it, and the old registry's came first. No order is right, since the servers may as well
have moved after the members were put back.

## Fix

Each server's own file `volumes/0.servers` now has its name, and the rebuild believes that before any list.
An entry of a list counts as having answered only if the server at its address has that name. A server with no such file is named from the lists, as before.

## Test

    go test ./internal/storage/store/roster -run TestARebuildAsksAServerForItsName

`test/scripts/testdata/deployed_moved_reused.py` plays it with real processes. It failed before the fix, and passes with it.

## Cost

None.

## Review

A second helper read the fix, and found no fault. The script passed with real processes, also with one server given by its host's name.
