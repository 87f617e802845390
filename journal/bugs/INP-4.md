# INP-4. `tcflow`, `lslocks` and `sysctl fs.inotify.max_user_watches` failed in a guest

## How it showed

A model that tried ordinary inputs found it. The first gave `ENOTTY`, and the others lacked their files.

## Cause

gVisor has none of the three.

## Fix

Patch 0409 adds them. `/proc/locks` lists the locks that are held, and not who waits for them. Only memory limits inotify's instances and watches, so their two files have large usual values.

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

## Cost

None. An actor gets the fix at its next reboot.
