# NEW-615. The reboot of an E2B pause could follow the `connect` that ended the pause

## How it showed

A tester of the clients sent `pause({keepMemory: false})` and `connect` together. The new client got `data_loss` 5 times of 5.
If the pause's router stalled, the reboot ended the new client's processes later, and was counted as told, so nobody heard of it.

## Cause

A pause marks the workspace, and then reboots the actor. `connect` and `autoResume` ended the pause without looking whether that reboot was still to come.
The reboot did not look whether its pause still lasted.

## Fix

- Whatever ends such a pause completes its reboot first. The pause's own request is then a repeat, and does nothing.
- Each attempt at a reboot checks that the pause lasts, after it has read the actor's record. A reboot in between changes the fence, so the node turns the attempt back.
- A reboot counts as told only while its pause lasts. So if `onResume: 'reboot'` races a plain `connect`, and the reboot comes second, every client gets `data_loss`.

## Test

    go test ./internal/gateway/e2b -run 'TestAPausesRebootNever|TestAStalledPause|TestAClientIsToldOfAReboot'

## Cost

Each attempt at such a reboot reads the registry once more. After a pause with `keepMemory: false` that has failed, `connect` makes the reboot, and fails while that cannot be done.

## Review

The change was read against each call that ends a pause, and no fault was found. The tests of `internal/gateway/e2b` pass under the race detector. No real cluster was run.
