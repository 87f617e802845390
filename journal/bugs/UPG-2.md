# UPG-2. A client's own reboot made a backup exit with 1

## How it showed

A model that tested upgrades rebooted an actor while a backup waited for its save. The backup had all its work, but said that it might not.

## Cause

The backup took any rise of `Rollbacks` for a crash. A reboot, a rebase and a rewind raise that too.

## Fix

It counts the reboots since its listing, from the keys that the registry keeps of them, and names the actor only if the rise is larger.
To compare only `LastReboot` would have hidden a crash beside a reboot.

## Test

    go test ./internal/backup -run TestABackupNamesOnlyTheRollbacksThatNoClientAskedFor

## Cost

One read of the registry for each actor whose count has risen.
