# SBX-9. A rescue could not start on a full disk

## How it showed

`reboot?rescue=true` answered `"started": false`, with `no space left on device`. If the guest had removed `/tmp`, a plain reboot failed too.

## Cause

The node copied the guest agent on to the actor's disk, and the sentry failed a boot in which it could not make `/tmp`.

## Fix

If the copy gives `ENOSPC`, the node passes the program to the sentry, which keeps it in a tmpfs over `/.torpor` (patch 0167). A boot goes on without `/tmp` if there is no room for it.
Whatever else is in the way at `/.torpor`, such as a plain file, is renamed.

## Test

    go test ./test -run 'TestAFullDiskCanBeRescued|TestAFileInTheGuestAgentsPlace'

## Cost

In such a rescue the guest agent's program counts as the guest's memory.

## Review

A second engineer read the patch, and reran its tests under load. They held. No new case was tried.
