# NEW-647. A fork or a snapshot had the processes that its source's timeout was to end

## How it showed

A reviewer suspected it, and a real cluster then showed it. An E2B sandbox with `keepMemory: false` timed out. Its fork, and a clone of its snapshot, both ran its process.

## Cause

The timeout only pauses the sandbox, and the next `connect` or `pause` gives up the memory. A fork and a snapshot did not look whether that was due.

## Fix

They now make that reboot first, on the same condition. The copy has the files and the `envs`.

## Test

    go test ./test/scripts -run TestAForkHasNoProcessThatItsSourcesTimeoutHasEnded

## Cost

The first fork or snapshot of such a sandbox waits for the reboot.

## Review

On a real cluster, the test passes. Four forks and a `connect` were also sent at once, through two nodes. No copy had the process, and the source was rebooted once.
