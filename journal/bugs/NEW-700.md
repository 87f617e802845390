# NEW-700. On the sandbox build of format 3, an answer that was cut short looked whole

## How it showed

A test of the upgrade from ecc1796 found it. A guest's process sent half of an answer that had no length, and was killed. Before the upgrade curl failed with status 18.
After it the same actor gave status 0, and after a reboot 18 again.

## Cause

Patch 0170 replaced the sentry's call `Dropped` with `HangUp`. The node took a refusal of the new call for a build that cannot tell, and so for a clean end.
No test ran a real older sentry.

## Fix

If the sentry refuses `HangUp`, the node makes the older call. That also tells the node again when such a guest is exiting.

## Test

    go test ./test/upgrade -run TestWhatEachReleaseStoredOpensWhole

It has an actor that sleeps on the real build of ecc1796, and fails without the fix.

## Cost

The older call waits in the sentry for up to a second, as it always did on that build. No other call to that sandbox is made meanwhile.
