# SBX-14. A guest crashed if the host had no descriptor for a process's stub

## How it showed

A guest opened files until that failed, and then forked. Its sentry panicked, as it did in fb5f72e0. So did the first run of a restored process, which was meant to wait.

## Cause

A fork passed on an error that was no errno. Since the direct handoff, the failed stub was also killed while the sentry still traced it.
Two more faults hid behind the crash. Stubs have their own limit of descriptors, so they could take all that were kept for a save.
And before Linux 6.11, a restore set aside two descriptors for a process that had held one, and could then not open the guest's files.

## Fix

Patch 0504 gives such a fork `EAGAIN`, and frees and reaps what it made. Stubs get half of the descriptors that are kept, and a restore sets aside as many as a stub takes.

## Test

    go test ./internal/sandbox/gvisor -run 'ForItsStub|TestStubsLeaveDescriptorsForASave|TestHandoffsOnAnOlderLinux'

## Cost

One `prlimit` as a sandbox starts. If a guest's files and stubs are both at their limits, a restored process may wait until the guest closes a file.
